# The trash

A removed file was gone after 2 to 25 s. The need: list and restore what was unlinked, replaced or truncated, for a day, without a hot
shard, without blocking moves, and without causing `ENOSPC`.

## What an entry is

| Option | Why not |
|---|---|
| A trash directory | Each unlink becomes a transaction with one shard, and across the WAN. |
| The orphan itself, with its last link and an expiry, restored by a new link | It covers neither truncation nor the removal of one of two hard links, so `rm -r` of a tree with outside links would come back incomplete. A purge needs answers from all mounts of all sites, so a full site could free nothing in a cut. A reader could take an entry out of its owner's trash by restoring it elsewhere. The kernel marks a removed directory's inode as dead. A temporary file that is unlinked and then filled would stay for a day. |
| Old versions as rows of the file | Each handoff would carry up to 64 KiB per earlier save, and a full site could not free the versions of files that have left. |
| **A copy of the inode in the same log entry, in tables of its own** | Chosen. It costs one more write of the inline content, which is not in the Raft log. |

The fragment goes on as before, so leases, handoffs, pins and recovery know nothing of the trash. The retention travels in the `Origin`,
which keeps replicas deterministic, and the entry stores its expiry: a node with an outdated cluster file cannot empty the trash.

## Who keeps the extents

Each audit of a replica at site S passes the shard of its file at S, also when it asks about a reference of a clone. So a local index of
the trash's extents, which the same log entry writes, overrules the verdict there, wherever the file is by now.

That misses the extents beyond a file's first 256 MiB that are still at its previous site. Adding references there before the truncation would
cost a save a round trip, and fail in a cut; adding them afterwards leaves a window. Instead the file lists such entries, its owner asks for their
slices before it releases an extent, and the file is not purged before them. The list has an element only after a move of a large file.

`TestRandomTrashAndClones` checks after each freed replica that no entry or clone names it, that each entry has a state that its name really had,
and that each removed name has exactly one. It found that an entry from a clock that was hours ahead held back the expiry of all later ones. A leader
now also counts, on its monotonic clock, how long it has seen an entry.

## Which entries make a tree

`rm -r` is a series of unlinks, so nothing marks its start. Restoring the newest entry of each name would bring back an `index.lock`, or an SQLite
journal that rolls back a later commit. A gap in time fails when a failover stalls the removal. The process that removed the top directory is exact for `rm -r`,
`find -delete` and `shutil.rmtree`. `--since` covers the rest.

An independent tester (a model) showed that this is not enough. With `--since`, or if the database's own process removes the tree, the journal came back and rolled back the last commit.
The unlink of a journal is that commit, and looks like any other.

| Option | Why not |
|---|---|
| Leave out `-journal` and `-wal` | It serves one application, and loses a journal that was hot when the tree was removed. |
| Leave out what its creator has removed | That process can have created the whole tree. |
| Leave out a file if an older sibling was modified after it | That is true of most files. |
| Take only what followed the remover's listing | The shell lists for `rm -r dir/*`, and a listing can come from the kernel's cache. |
| **Leave out what was modified and removed under one exclusive lock on a sibling** | Chosen. The mount knows both, and the entry names the locked file. If that was removed under its lock too, the process has removed a tree with its lock file, and all comes back. |

A second tester showed that a write-ahead log still came back, and undid 5 of 35 commits: it is written under locks on another file, and only removed under the lock on its database. The time of
the modification therefore does not matter for a name that extends the locked file's. Dropping that condition for all names would leave out whatever a program removes beside its lock file.

The rule misses a transaction during which the mount's process is replaced, and protocols without a lock, such as git's `index.lock`. The others were ruled out on paper.

`roamfs restore` marks its working directory with an extended attribute, which keeps it out of a restored tree. The name alone would also leave out a user's directory.

## Listing

An entry is in the shard of its file, which need not be that of its directory, so any shard of any site may have one. Sending the tree's directory IDs to all
1,536 shards costs their product. Instead each shard returns its distinct directories, and the mount intersects those with the tree. It walks down the tree while that has
fewer than 32 entries per directory with trash, and otherwise up from those directories. So the cost is bounded by the trash, not by the tree.

## Who may read an entry

An entry records only its own directory, because its shard knows no other. A `chmod 755` two levels up, or a move out of a private directory, thus exposed an earlier secret.
Recording all ancestors would cost each unlink their reads. Instead a directory records the time of its last change that may have admitted more users, and older entries below it are left to root, their owner
and their remover. The price: after a move to another parent, a colleague can no longer restore what others had removed before.

## Space

`df` first counted all extents of all entries as free, so `cp a b; rm b` showed the bytes of `a` as free. An entry now leaves out the extents that it shares when it is added.
An exact count would have to follow each reference across shards, since the entry of a copy keeps that copy's references. That was not built, and bug 545 is what remains.

The first version discarded on each node that could not store a put. It failed its test in two ways:

- The three replicas of an extent fill together. Each node selected "the oldest" after another had discarded it, so the site dropped three times too much. A node now
  selects, waits 50 ms for the hints of other nodes' discards, audits those, and discards only if it still lacks the space.
- A file that was replaced by a rename holds its extents for 2 to 25 s. Discarding its entry freed nothing, so the loop emptied the trash and gave `ENOSPC` all the same.
  The selection now stops at such an entry, and the put waits for it.

A review found a third fault with small files, whose entries are rows in the shards' databases. A discard of at most 1,024 entries per shard every 10 s can be slower than
the writers, and the rows take seconds to leave the disk. The discard in advance now runs each second until it has covered the lack, and counts what it has
discarded as free for 10 s. A shard without space waits for up to 30 s before `ENOSPC`. 1.2 GB of versions of 60 KiB then passed through disks of 600 MiB without an error, and 2,600 of them remained.
That does not hold on three cores that other work shares: `TestHeavyTrashOfSmallFilesYieldsItsSpace` gave `ENOSPC` in 2 of 2 runs before the change of inline content below, and in 1 of 1 after it.
In the last, the nodes discarded 25 MB every 10 s, and their disks stayed full for 30 s.

## Cost

Saves per second, without a trash and with one. Each figure is the median of seven alternating runs, with the cluster and the writers on two shared cores. Single runs differ by 20% and more.

| Save | Writers | Without | With | Change |
|---|---|---|---|---|
| Rename, 4 KiB | 1 | 231 | 216 | -6% |
| Rename, 4 KiB | 16 | 731 | 669 | -8% |
| Truncation, 4 KiB | 1 | 177 | 171 | -3% |
| Rename, 60,000 bytes | 16 | 445 | 359 | -19% |
| Truncation, 60,000 bytes | 16 | 400 | 351 | -12% |
| Rename, 1 MiB | 4 | 148 | 126 | -15% |

The last three missed the target of 10%, because an entry copied inline content to a new row.

### Inline content without a copy

| Option | Result |
|---|---|
| Copy at the purge instead of the removal | The same bytes, some seconds later. Not built. |
| Keep the orphan for as long as its entry | Each scan for orphans would pass a day's files, and a stale descriptor would keep working. Not built. |
| A table of inline content with a key for each version | It would also serve truncations, but changes the rows of each handoff and needs a migration. Not built. |
| **The entry uses the file's content row, which the purge leaves** | Chosen. One row per file names the entry. A write through an open descriptor, or a handoff of the orphan, first gives the entry a copy. |

A flag in the command selects this, because one replica may have applied an older log entry before an upgrade and another after it. The table of fragments now has content without
an inode, so the pages of `fsck` and of a site's removal end after a bounded scan, and not only after a number of inodes.

These are the times with a trash divided by those without, from `roamfs bench regression --program ./roamfs overwrites --scale 12 --features trash` on 32 idle cores. The two commits ran
alternately, three times each. Each figure is the median and the range of nine rounds before, and of five after. The cases have 1, 16, 16 and 4 writers.

| Case | With the copy | Without it |
|---|---|---|
| `rename-4k-serial` | 1.03 (0.92-1.18) | 0.98 (0.89-1.27) |
| `rename-4k` | 0.99 (0.86-1.17) | 0.99 (0.94-1.09) |
| `rename-60k` | 1.23 (0.61-1.51) | 1.03 (0.97-1.28) |
| `rename-1m` | 0.99 (0.43-1.51) | 0.94 (0.51-1.09) |
| `unlink-4k-serial` | 1.07 (0.89-1.28) | 0.97 (0.89-1.06) |
| `unlink-4k` | 1.05 (0.91-1.25) | 1.11 (0.98-1.16) |
| `unlink-60k` | 1.38 (1.21-2.81) | 1.08 (0.85-1.15) |
| `unlink-1m` | 1.20 (0.93-2.93) | 0.98 (0.41-1.07) |
| `truncation-4k-serial` | 1.02 (0.93-1.41) | 0.90 (0.69-0.97) |
| `truncation-4k` | 1.03 (0.94-1.21) | 0.96 (0.90-1.07) |
| `truncation-60k` | 1.34 (1.19-2.33) | 1.22 (1.16-1.30) |
| `truncation-1m` | 1.29 (0.92-2.13) | 0.96 (0.81-1.65) |

A truncation still copies, since the new content takes the same key, so one of 60,000 bytes still misses the target. That needs the third option.
The change touches no file of 1 MiB. Those cases follow the ones of 60,000 bytes, so the copy's compactions probably slowed them; no profile has confirmed that.

The simulation's new workload writes and moves removed files. Its seed 31 also found that a write to a file which had left during the write's wait stopped the node, in the check of its quota.

### All features together

The target is 10% for a save with a trash, a protection policy, a quota, a default ACL and the audit log. This is `roamfs bench regression overwrites --scale 4 --features trash,protection,quota,acl`
on 32 idle cores, with a snapshot that is copied to the other site every 10 s. The audit log has no switch, so the other program was the same commit with an `IsAudited` that returns false.
Each figure is the median and the range of the time's ratio in 14 alternating rounds.

| Save by | 4 KiB, 1 writer | 4 KiB, 16 writers | 60,000 bytes, 16 writers | 1 MiB, 4 writers |
|---|---|---|---|---|
| Rename | 1.03 (0.87-1.17) | 1.04 (0.95-1.11) | 1.04 (0.86-1.19) | 0.97 (0.85-1.22) |
| Unlink | 1.04 (0.87-1.17) | 1.06 (0.93-1.19) | 0.96 (0.81-1.15) | 1.07 (0.89-1.99) |
| Truncation | 1.06 (0.92-1.27) | 1.02 (0.87-1.35) | 1.17 (1.05-1.35) | 1.06 (0.90-1.45) |

Only the truncation of 60,000 bytes misses it. The numbers of FUSE requests differ by less than 2%. A scene load with these features was not measured.

### Listing

On two shared cores, in single runs, `trash list` of a tree of 20,000 files took 0.23 s with one entry and 0.72 s with 20,230. From a site 150 ms away it took 1.22 s and 1.57 s.
