# Bug 127: two nodes that missed a restore took over a site without a leader

**Found by** the independent tester of the cluster fixes (a model). Drains after the backup had made them a majority of the abandoned history. They started with the restored nodes after a crash.
Those yielded, and the files that they had saved were lost, in 3 of 3 runs.

**Cause.** The fix of [bug 126](126-two-nodes-missed-restore.md) needs a restored peer that serves. Without one, the two led first, and a node yielded to any conflicting leader.
A restored node already recorded which peers it had served without, but used that only to ignore their objections.

**Fix.** It yields to no such peer, and says so in its verdict. A node that conflicts with that verdict treats it as an objection, even if its own disk is current. It stops serving, and is rebuilt.

**Cost.** If such nodes start while all restored ones are down, they have no witness in their site, as in bug 106. Unless another site objects, they serve until a restored node answers, and what they saved is then given up.
A majority that was wholly added after the backup is unknown to restored nodes whose cluster file lacks it, and must be emptied as docs/backup.md says.

**Tests.** `TestNodesThatMissedARestoreYieldToItsLeaderlessSite`. `operator/nodes_that_missed_restore_take_over_leaderless_site` passed with six sets of options on Linux 7.3.
`TestAddedNodeThatMissedARestoreKeepsItsMapToItself` now restores with the backup's cluster file. With the later one, the added node is rebuilt at once, and would test nothing.

**Superseded** by [cluster generations](../cluster-generations.md). `TestUndeclaredForkServesInOneBranchAtMost` has replaced the tests of the deleted rules.
