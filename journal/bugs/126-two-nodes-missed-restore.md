# Bug 126: two nodes that missed a restore spread their site map

**Found by** the independent tester of operations (a model). The restored site adopted the abandoned map, which removed a live site. The script failed in 4 of 9 runs.

**Cause.** The two disks confirmed each other, because the first verdicts of the serving nodes do not prove yet that they lead. One of the two then took the serving map for its renewal,
took the abandoned one again for its higher version, and passed that on once it served.

**Fix.**

- No disk is confirmed while some peers serve and all of those conflict with it. They either prove that they lead, and the node is rebuilt, or stop serving.
- From the serving map until its renewal, a node discards other maps, unless they remove it. That covers nodes which had started before they reached the others.

**Cost.** A current disk waits while only conflicting peers serve.

**Tests.** `TestNodesThatMissedARestoreDoNotConfirmEachOtherBesideAServingSite` fails without the first rule. The second has no test of its own.
`operator/two_nodes_that_missed_restore_spread_their_map` passed 10 of 10 runs on Linux 7.3.

**Superseded** by [cluster generations](../cluster-generations.md). `TestUndeclaredForkServesInOneBranchAtMost` has replaced the tests of the deleted rules.
