# `df` counts inodes and small files

## Problem

`statfs` had only the extent stores' figures. Small files are in the state database, so 2,048 files of 16 KiB added 0 MiB: they lowered the
free space of the disks, and with it the reported size. The inode figures were those of the blocks: four files of 16 MiB added 16,416.

## Options

| Option | Result |
|---|---|
| The database's size on disk | Not built. It lags until a flush, up to 30 s, moves with each compaction, and gives no inode count. |
| A counter row in the replicated state | Not built. Existing shards need a migration at one log position, or `fsck` finds that their replicas differ. |
| A periodic scan | Not built. Its age grows with the number of files. |
| **Counters in each replica's memory** | Chosen. One scan of a snapshot after a start or a rebuild, plus the change of each command. No format changes. |

The changes are counted in a wrapper of the store, so no command can forget them. It reads the former Inode row, which the row cache has
because the command has just read it, and takes `inline_length` from the encoding without decoding it.

The first plan scanned in pieces on the replica's goroutine. A damaged block would have blocked that goroutine for good, on a replica that
the site may need. The scan therefore reads a snapshot on its own goroutine, which gets an error instead. It reads no content, and uses at most an eighth of a core.

Nodes report their sums with their capacity, and the site's figure is the total divided by the number of replicas. A paused node's last report
stays valid, so the figure is steady in a failover. It is too low while a restarted node counts, and too high while a shard has a learner.

## Results

| Written | Used before | Used after |
|---|---|---|
| 4 files of 16 MiB | 64.1 MiB, 16,416 inodes | 64.1 MiB, 6 inodes (with two directories) |
| 2,048 files of 16 KiB | 0 MiB, 0 inodes | 32.1 MiB, 2,049 inodes |
| 2,000 empty files | 0 MiB, 0 inodes | 0.1 MiB, 2,001 inodes |

Eight threads saved 1,712, 1,845 and 1,575 small files a second before, and 1,456, 1,868 and 1,515 after, alternately on 3 cores of a
shared machine. The medians differ by 12%, and the runs of one program by up to 28%, so a cost of that size is neither shown nor excluded.
