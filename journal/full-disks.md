# Full disks

## Problem

Extents can be refused, but a replica cannot refuse a Raft entry, and a failed log write stops the node.
Files of up to 64 KiB live in the log and the database. The figures are from
`TestFullDisksRefuseWritesAndRecover`, on a tmpfs of 600 MiB per node.

## First design: a reserve of 5%

Large files stopped at 561 MiB with `ENOSPC`. With files of 60 KiB, two of three nodes panicked in the log and the
third could not flush: the reserve was 30 MiB, and one round of log trimming is 128 MiB. Reading the code
showed two more gaps, on any disk size. The log may grow to 4 GiB for a lagging follower, twice the largest
reserve. And only the leader's disk was checked, so a full follower kept growing.

## Choice

- The reserve is at least 512 MiB, or half of a smaller disk. A larger maximum than 2 GiB was rejected: a laptop
  with 8 GB free could not run the demo.
- The log may take half of the reserve plus half of the free space. Its trim rounds and its retention shrink to fit,
  so nothing changes on a disk with 16 GiB free.
- A leader refuses new data while any voter of its shard is full. Nodes measure every 250 ms and announce a change at
  once. One full node therefore blocks its shards; the alternative is that it dies and cannot restart. [Bug 218](bugs/218-one-full-node.md) later chose that alternative.

Large files now stop at 288 MiB and small ones at 250 MiB, and no node exits.

## Getting the space back

After all small files were deleted, up to 170 MiB of blob files stayed for the two minutes that the test waited, in
three of seven runs. Flushing the memory table on a timer did not help by itself, although it is needed: the last
tombstones sat in one sublevel of level 0, and Pebble compacts from two. `L0CompactionThreshold` 2 compacts from one,
and the next four runs passed. Its effect on write throughput was not measured. A manual compaction was
rejected because it needs space for a second copy of what it rewrites.
