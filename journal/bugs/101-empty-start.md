# Bug 101: two nodes start once without their volumes

Found by the independent testers of storage and of operations (models). Two of three nodes started on empty directories, and then on
their intact ones. Both discarded their replicas, and the site never served again.

## Cause

An empty node took a new incarnation at once, and the third node recorded it, although no group could commit the replacement. The real
disk then had the lower incarnation.

## Fix

A node takes a new incarnation only while the site serves, and each group that may have a voter on it has a leader without it
(`mayRenew`). A leader counts only answers to heartbeats that it sent after the node first asked: two nodes that stop together would
otherwise each be told that the other is there. Until then the node writes nothing to its log, refuses extents, and counts as silent,
so the site replaces it after `replacement_timeout`.

I rejected letting an older incarnation resume the replicas that no group had removed. `commitChangeOfPair` relies on a superseded
replica never voting again.

## Cost

A wiped node joins one or two heartbeats later. A node of a shard that has lost two disks for good no longer rejoins its other shards.
`TestFailover` then met a split vote, because the new messages shift the simulation's random numbers. That took over 900 ms in 8 of 1,500
seeds before and in 6 after, so it was no regression; one of two candidates now repeats its pre-vote after 100 ms.

## Tests

`TestIntactDisksServeAfterAStartWithoutThem` and `TestRandomStartsOnWrongDisks` in `raftsim`. The second found a mistake in my first version:
a renewed node recorded a peer's run before that run had written, and objected to the peer's intact disk after its next crash (6 of 300 seeds).
