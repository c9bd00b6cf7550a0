# Bug 228: a disk that returned just after its replacement had joined was never rebuilt

**Found by** a fixer (a model), with 24 clusters on 4 cores: seed 2 of `TestRandomStartsOnWrongDisks` failed in 1 of 96 runs. All nodes were `up`, and every shard stayed under-replicated.
I had expected [bug 128](128-disks-rejected-after-copies.md).

**Cause.** A node started on an empty disk, took a new incarnation, and stopped before its admission. One peer had met it, and had made it a member in place of the original.
The original then returned, and was current by its witness file. It yields only to leaders that conflict with it, and the other peer still agreed with it, although its groups had no member for that disk.

**Fix.** A leader also records a peer's later incarnation from its group's committed membership. It is then in the same state as if it had met the replacement.

Rejected: letting a current disk obey each peer that has seen a later incarnation. That peer may have missed a restore.

**Cost.** None.

**The first fix was incomplete.** Its tester (a model) still showed the bug in 7 of 7 runs on real processes: the peer that has missed the replacement can be a follower in all changed groups.
It then keeps the original in the groups that it leads, and the original waits for a conflicting leader of each of its groups. Now every running replica records the incarnations of its committed membership, once per heartbeat.

**Tests** (Linux 7.3). `TestDiskIsRebuiltAfterItsReplacementHasMetOnlyOnePeer` needs two groups with different leaders; with one it passed without the fix. Its case "node 2 follows" failed in 5 of 5 seeds before.
`operator/original_disk_stays_under_replicated` passes.
