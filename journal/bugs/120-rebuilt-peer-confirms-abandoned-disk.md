# Bug 120: a node that missed a restore spread its site map at a restart

**Found by** the independent tester of operations (a model). One restored node had since got a new disk. When the site crashed and all nodes started, the abandoned map removed a live site.

**Cause.** That of [bug 119](119-added-node-missed-restore.md), for a node that is in the backup. Such a node yields only to peers that lead, and none did yet.

**Fix.** Any conflict with a disk that is not empty now keeps rebuilt peers from confirming a node. My fix of bug 119 had required that the conflicting peer does not know it.

**Cost.** A current disk waits if one peer starts on an old disk, and all others were rebuilt while it was down. Emptying the old disk ends that.

**Tests.** `TestRebuiltPeerDoesNotConfirmANodeThatMissedARestore`, and the script `operator/missed_restore_spreads_map_through_replaced_disk`.
On Linux 7.3 the script fails before the fix of bug 119, and passed 5 of 5 runs with that fix alone, whose rule for site maps hides the wrong confirmation.
The test fails with that fix alone. Its first version did not: the peers had never recorded the fourth node.

Later fixes stop the node earlier, so this test and that of bug 119 now pass without the rule. It still decides if whole machines were reverted, whose nodes know of no restore.
`TestPeerWithANewDiskConfirmsNoNodeThatHasAConflict` fails without it.
