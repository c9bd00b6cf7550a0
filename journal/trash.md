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

The last three miss the target of 10%. An entry copies inline content to a new row, which probably explains those of 60,000 bytes. No profile has confirmed that.

On the same cores, in single runs, `trash list` of a tree of 20,000 files took 0.23 s with one entry and 0.72 s with 20,230. From a site 150 ms away it took 1.22 s and 1.57 s.
