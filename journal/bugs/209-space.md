# Bug 209: a returning node filled up with deleted data, and a snapshot filled a reserve

**Found by** the independent tester of storage (a model). After a node had missed the deletion of 320 MiB, 86 of 90 small saves failed with
`ENOSPC`. A full node that replaced a dead one wrote a snapshot until no byte was left, again and again.

**Causes.** Audit hints are sent once, and the sweep began after 5 minutes at 128 extents a second, while anti-entropy copied at once. Neither
the planner nor the receiver of a snapshot looked at space.

**Fix.** Below 1 GiB, or a quarter of its capacity, a node sweeps at 4,096 extents a second, and copies nothing until that pass has ended. The planner
takes a full node as learner only if no other has space. A snapshot is refused once half of the reserve is used, and for 10 s after that.

Failed attempt: never choosing a full node. A drain then waited without any sign of what it was waiting for, and a small shard that fits was not rebuilt.

**Cost.** A node that stays short of space sweeps for up to a fifth of the time, and its repairs wait meanwhile.

**Tests.** `TestNodeFreesMissedDeletionsBeforeItFillsUp`, `TestFullNodeRefusesSnapshot`, `TestFullLearnerGivesWayToNodeWithSpace`, and the scripts
`storage/returning_node_keeps_deleted_data` and `storage/snapshot_fills_reserve`.
