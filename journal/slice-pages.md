# Slice maps in pages

## Problem

A file's slices were one field of its inode row. Each commit decoded that row about ten times at the leader, rewrote
it on three replicas, and returned it to the mount. A write and `fsync` took 200 ms in a file of 100,000 ranges, and 3 ms in a small one.

## Options

Only the last was built.

| Option | Judgement |
|---|---|
| Cache decoded inodes in the shard | The rewrite and the reply would stay proportional to the file. |
| Append deltas to the row, and fold them later | Exact "unreferenced" hints and the limit on slices would need the whole map anyway. |
| Pages of fixed file ranges | 100,000 ranges may lie in 50 MB or in 8 TiB, so no page length fits both. |
| Holders lease single pages | A cold open would be cheap too, but a read could miss in the middle, and every user of `Inode.slices` would change. |
| **Pages of up to 64 slices, keyed by their end; holders keep the whole map and get patches** | The store scans only forward, and that key finds the page of an offset in one seek. |

- A change loads the pages that it touches into `Inode.slices`, so the code for overlays and truncation is the same for both forms.
- One row for each extent counts its slices. Without it, each overwrite would hint that an extent may be free, and each audit would load the whole map.
- `View.GetInode` still returns everything, and the paths of a mutation call `GetHeader`. A caller that picks the wrong one is then slow, not wrong.
- Only a command with `allows_paging` creates pages. A replica that replays a log of version 1 would otherwise have other rows than one that
  applied it before the upgrade, and would split a handoff into other transfers.
- A patch names its base version. A holder with another version, or with an earlier epoch, drops its lease and reads the whole inode.

## Results

`roamfs bench tools fsync --sites 2`, on tmpfs at a load average of 80 to 200. Milliseconds for one write and `fsync`, mean of 500:

| Site | 100 ranges | 100,000 ranges |
|---|---|---|
| First | 3.3 | 3.6 |
| Second | 2.5 | 3.0 |

One commit reads and writes under 8 KiB of rows (`TestCommitTouchesOnlyItsOwnSlices`).

Still proportional to the file: the holder's copy of one pointer for each slice (0.8 MB for each commit here), a cold
open, a handoff, and the check for compaction, at most once in 10 s. Underfull pages are not merged.
