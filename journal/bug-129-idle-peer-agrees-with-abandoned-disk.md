# Bug 129: a node that missed a restore formed a majority with a restored one

**Found by** the independent tester of the latest fixes (a model). In a cluster of one site, one node had been down from the backup until the restore, and another missed the restore.
When the third crashed, those two served the abandoned files, and none of the 8 that had been saved since. 40 abandoned files stayed after its return.

**Cause.** Two nodes compared only their records of each other. Both were from the backup, so they agreed, and Raft joined two logs with equal terms and different entries.

**Fix.** An admitted node stores the last 64 runs of the site history in its log, and sends them with each verdict. Two disks conflict if neither history continues the other.
That is no objection, since it does not say which disk is wrong. The abandoned one is rebuilt once the others lead.

Rejected: refusing each peer that has run since a copy's record of it. After a move to new disks, that refuses a current disk which a majority may need.

**Cost.** Up to 1 KB per verdict, and one log batch per leader of the site map group. In the tester's case the site waits for its crashed node.

**What remains.** Such a pair still agrees if one of its disks has stored no run since the backup: it has last served under an earlier release, or only while the site map group had no leader.
It can also agree if one history has had 64 runs since the backup. Neither was tried on real processes; docs/backup.md lists both with [bug 106](bug-106-old-disks.md).
Histories are compared only when a node accepts a run. In a simulation, a late copy that had not served yet agreed with an abandoned disk that the serving nodes could not reach.
Ending that agreement later does not suffice, because the abandoned node may take over the other history by then; I removed that attempt.

**Tests.** Without the comparison, replicas apply different commands in `TestNodeThatMissedARestoreFormsNoMajorityWithAPeerThatWasDown`.
`operator/node_that_missed_restore_agrees_with_idle_peer` fails before the fix and passes with it, on Linux 7.3.
