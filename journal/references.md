# References to unlinked files

## Problem

A mount read each open orphan every 4 s, and the owner deleted one after 20 s without a read. That lost data in three ways:

- At 64 reads per round trip of 150 ms, 10,000 open files took longer than the timeout. All of them returned `ESTALE`.
- Only handles counted. The kernel sends no OPEN for `O_PATH`, a FIFO or a working directory.
- A mount that was paused for 30 s lost all its unlinked files.

## Options

| Option | Result |
|---|---|
| Send the reads in batches, with a longer timeout | Not built. It delays all space by that timeout. A mount also does not know which of its kernel's million inodes are orphans, once its leases have expired. |
| Record each reference at the owner | Not built. It costs a log entry per lookup. |
| The owner asks the mounts about its orphans | Built. It costs nothing without orphans, and no timer decides while mounts answer. |

The owner's shard asks its own mounts and each peer, which asks its mounts, about up to 4,096 orphans at a time and
about every 5 s. With 4,000 mounts that is at most 800 messages a second for each shard that has orphans, a tenth of its
heartbeats; this is computed, not measured. A mount is registered in the log entry that adds it to the roster, so a new
leader knows the idle and the paused ones too.

The price is that a crashed mount delays all orphans of the shards that it used, until it has been silent for 90 s.
The shard starts that wait when the mount's session expires, and again at a change of leader. Sites were at first asked in turn,
and a new leader waited for the next orphan; after outages of several sites, orphans then remained for over 2 minutes. A shorter one would shorten the pause that a mount survives.

## Silent mounts

A suspended workstation is silent for hours, and machines of a farm vanish all the time. Nothing tells the two apart.

| Option | Result |
|---|---|
| Wait a day instead of 90 s | Not built. Each vanished machine would stop all reclamation of its shards for a day. |
| Keep all orphans that exist when the mount falls silent | Not built. Each vanished machine would keep 35 s of the whole shard's deletions. |
| Record the holder in the inode | Not built. It needs no log entry for `O_TMPFILE`, but a report would change a leased inode across the WAN. |
| Record holds at the mount's site | Built. That site already answers for its mounts, sees their unmounts and evictions, and needs no change when the orphan moves. |

A hold is logged beside the removal of an open file, after an unnamed create, and when a report differs from the rows. An audit every 15 s
removes those on files that have a name, such as a linked `O_TMPFILE`. The day is counted on the wall clock, so that changes of leader do not restart it.
A draft gets no hold, because its call fails in a long silence anyway.

A file that another mount removes during the silence, or up to 25 s before it, has no hold. Covering it would cost a log entry for each open.

## What the kernel reports

The lookup count covers every kind of reference, but an unused dentry holds one too, and a remote unlink only expires
the dentry. `NOTIFY_PRUNE` needs Linux 6.18, and from its source cannot evict a directory with negative dentries. The mount
therefore records the names that it gave each inode, drops those of an orphan, and answers 50 ms later from what is not forgotten.

## Saving by rename

A file that only its creator had read was deleted in the log entry that unlinked it, if it had no handle. That broke
`O_PATH` descriptors on the creator's mount, and needed a pause of such deletions after each `ESTALE`. It is now
deleted after 2 to 4 s, in a batch, and only the creator is asked. Three alternating runs of one thread that saves 8 KB gave
127, 138 and 121 saves/s before and 149, 112 and 113 after, at a load average above 100, which is too noisy to show a difference.
