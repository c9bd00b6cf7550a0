# Bug 142: nodes that missed a restore served on if their disks had ever been copied

**Found by** the independent tester of the restore fixes (a model). A site had been moved to new disks. Two of its nodes were paused during a later restore, whose leaders they had removed.
They resumed, and served beside the restored nodes: 6 of 10 new mounts read abandoned data, and the files that those saved were lost. Earlier disk replacements had the same effect as the move.

**Cause.** A regression of commit `67bfb96`. To limit [bug 140](140-removed-nodes-overrule-site.md), a node whose disk had ever been copied or rebuilt yielded to no removed node. That holds for good after routine maintenance.

**Fix.** That rule and its stored field `was_copied` are removed.

**Cost.** The open case of bug 140 destroys current disks again, as it does in `acd14f0`. It needs two restores; this bug needed one.
Rejected without a trial: waiving the rule if a node that is not removed also conflicts. The abandoned nodes would still serve while only removed ones answer.

**A second case**, from the same tester. Without the move, one node adopted the abandoned site map again 7 ms after its renewal, the other was not rebuilt, and new mounts got `EHOSTUNREACH`.
By the logs and the code, a renewal cleared the disk's site history, so the node agreed with the peer that still served in the abandoned one, and stored that history.
A renewal now stores the history of the leader that it yields to.

**Tests.** `operator/formerly_moved_nodes_that_missed_restore_serve_on` fails without the fix and passes with it, on Linux 7.3.0. With `--control` it showed the second case in 3 of 3 runs.
That is a race, and 5 runs with only the first fix passed too, so the script does not prove the second fix.
`TestRebuiltNodeRefusesItsAbandonedHistoryBeforeItServes` fails without the second fix.
With both fixes, 17 of 18 runs with `--control` passed. During the other, the calling shell exited, which sends `SIGCONT` to paused nodes; resuming them before the restore gives the same output.
