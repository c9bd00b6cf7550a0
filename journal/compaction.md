# Reclaiming overwritten bytes

## Problem

An extent is freed as a whole, so one live slice keeps up to 16 MiB. A writer that rewrites an index of 1.5 MiB and
appends a record of 64 KiB, 400 times, left 627 MiB per replica for a file of 26.5 MiB, and a move sent all of it.
Reading the code showed two more leaks. The owner keeps every extent that was stored under the current write lease, so a
mount whose buffer is never empty freed nothing at all. And it kept all extents of a file while any commit of it was in
flight, so a busy file could miss all four audits of a hint.

## Options

Only the last one was built; the others were rejected by argument.

| Option | Why not |
|---|---|
| Punch holes into replicas | Checksums, repair and staging all take whole extents. Blocks of 64 KiB also free nothing under scattered writes. |
| The writer compacts in its commit | It slows `close`, and misses truncations and files that are already stored. |
| A table of requests in the Raft state | Replaying older logs must not add rows, and stored files would need a scan anyway. |
| The owner copies, from a queue in memory | Chosen. The periodic audit of replicas already shows the owner every file, so it refills a lost queue. |

`ReplaceSlices` names the old ranges, and switches those that still map to them. A check of the data version was
rejected because a file that is written constantly would never pass it.

An extent is rewritten when half of it is dead, so a compaction writes no more than it frees. Before a move the limit is a
tenth, because a local copy is cheaper than the link. The source does that copy. If it has no space, the move sends the dead
bytes; compacting at the destination would avoid that, but needs a release that rewrites slices.

## Results

One run, two sites of one node: the file above takes 27 MiB 75 s after its last write, and its move sends 28 MiB.
On three nodes, with one killed twice, an open file of 24 MiB took 480 MiB of random overwrites in 100 s. A replica held 80 to
146 MiB meanwhile, mostly extents that waited for their audit, and 28 MiB 35 s after the close.

The seeded simulation gives a third of its extents dead bytes, and compacts about 1,000 times in 200 seeds. Without the mark
that keeps a new extent until its log entry, it loses data at seed 2. Removing the check of the epoch lost nothing in 1,000
seeds, so that has its own test. The first test of the continuous writer passed without the fix: a mount releases its lease
by itself whenever its timer finds the buffer empty.
