# Bug 137: a node that missed a restore made restored nodes exit at each start

**Found by** the independent tester of the operator's tools (a model). Two nodes were removed after the backup. After the restore, a node that had been down or paused returned, and those two exited for good, with the majority of a shard.

**Cause.** A node stored the map of any serving peer if that map removed it, even if their disks did not agree. The abandoned nodes also exchanged no verdict with nodes that they had removed,
so the fixes of [bug 126](126-two-nodes-missed-restore.md) and [bug 127](127-abandoned-nodes-take-over.md) did not apply.

**Fix.**

- A node exits on the word of such a peer only if their site histories ([bug 129](129-idle-peer-agrees-with-abandoned-disk.md)) have not diverged, and stores nothing.
- A node asks a removed one that serves in another history for a verdict, and takes its map if it must yield to it.
- A node that has the serving map discards all others until its renewal. Bug 126 had exempted those that remove it.

**Cost.** A removed node asks a serving peer again at each start, and waits while there is none. One that had also missed a restore waits instead of exiting.

**A second case**, from reading. A restored node that had not served yet still exited if abandoned nodes served. A copy now takes no such removal before it has served,
so a removed node that starts on a copy waits instead of exiting.

**Tests.** `TestNodesThatMissedARestoreYieldToTheNodesThatTheyHaveRemoved` and `operator/abandoned_nodes_remove_restored_node` fail without the fix and pass with it, on Linux 7.3.0.
`TestNodeThatWasDownDuringItsRemovalExitsAtEachStart` covers a real removal. `TestCopyObeysNoRemovalBeforeItHasServed` and
`TestRestoredNodeObeysNoRemovalOfANodeThatMissedTheRestore` each fail without their condition in `ObeysRemoval`. The third rule has no test of its own.

**Superseded** by [cluster generations](../cluster-generations.md). `TestMajorityThatMissedARestoreDisturbsNobody` has replaced the tests of the deleted rules.
