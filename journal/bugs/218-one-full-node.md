# Bug 218: one full node made saves fail

**Found by** the model that listed the promises, as a contradiction between two documents. The history checker excused it. In `operator/one_full_node_refuses_saves`, 26 of 40 saves gave `ENOSPC` on Linux 7.3; now none does.

**Cause.** A leader refused new data while any voter was full, [to keep that node alive](../full-disks.md). But a shard does not need that node.

**Fix.** It refuses only if a voter is full and no majority is known to have space. So the last two running replicas are still protected, and deletions stay possible.
File data and remote saves already needed only two nodes. `disk-full` is now a fault that excuses no error, and `two-disks-full` keeps `ENOSPC` in a checked history.

Rejected: a full follower that drops appends. It would miss the deletions that free its space, and after a second failure its heartbeats would make calls hang instead of fail.

**Cost.** Small files and metadata use up the full node's reserve, and it then exits. On a disk of 600 MiB that took between 450 and 600 MiB of files of 60 KiB; no save failed, and the longest took 160 ms.
That node could not flush after a restart, and was rebuilt once its directory `raft` was removed. Until a full node has space, new file data has two replicas, which `status` shows. Moves to its site are still refused.

**Tests.** `TestOneFullNodeCausesNoError`, `TestFullNodeIsProtectedWhileAnotherIsDown`, `TestPromisesHoldDuringMaintenance`. `TestHealthySiteSurvivesPowerLossAfterAFullDisk` no longer accepts `ENOSPC`.

`storage/snapshot_fills_reserve` had relied on `ENOSPC` to stop filling a node at its reserve. It now saves the same files on a larger disk, and a filler leaves the same 300 MiB.

With `two-disks-full`, CI once saw `ENOSPC` from `fallocate`, which the checker's list of calls that store data lacked. That error is right. The list now has it.
