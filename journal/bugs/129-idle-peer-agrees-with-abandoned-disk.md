# Bug 129: a node that missed a restore formed a majority with a restored one

**Found by** the independent tester of the latest fixes (a model). In a cluster of one site, one node had been down from the backup until the restore, and another missed the restore.
When the third crashed, those two served the abandoned files, and none of the 8 that had been saved since. 40 abandoned files stayed after its return.

**Cause.** Two nodes compared only their records of each other. Both were from the backup, so they agreed, and Raft joined two logs with equal terms and different entries.

**Fix.** An admitted node stores the last 64 runs of the site history in its log, and sends them with each verdict. Two disks conflict if neither history continues the other.
That is no objection, since it does not say which disk is wrong. The abandoned one is rebuilt once the others lead.

Rejected: refusing each peer that has run since a copy's record of it. After a move to new disks, that refuses a current disk which a majority may need.

**Cost.** Up to 1 KB per verdict, and one log batch per leader of the site map group. In the tester's case the site waits for its crashed node.

**Three more cases**, which a fixer (a model) took from the first fix's list of limits.

- A late copy took the log of an abandoned disk while the restored nodes were down, and then passed it on to them. It had not served, so it had stored no run.
  A disk now also stores the history of each peer whose Raft messages it uses, which ends its agreement with peers that have diverged from that.
  An earlier attempt only ended the agreement, and failed because the abandoned node took over the other history. Now only a renewal replaces a history by a diverged one.
- Nodes served without a leader of the site map group, and so without a run. A change that was saved after the restore was lost. An admission now needs a run.
  Cost: a site that restarts without a majority of that group waits for it, or for `site accept-disks` and 10 s.
- Histories that are 64 runs apart cannot be compared. A copy that has served without such a peer now objects to it. Cost: a copy that starts that late is rebuilt, and cannot complete a majority.

`operator/idle_node_relays_abandoned_log --late-copy` and `operator/abandoned_node_served_without_map_leader` show the first two on Linux 7.3.0, and pass with the fix.
`TestIdleNodeBringsNoAbandonedLogIntoARestoredSite` covers the first, and `TestRestoredNodeRefusesADiskWhoseRunsAllFollowItsOwn` the third, which was not tried on real processes.

**What remains.** A disk has no run if it has last served under an earlier release, or after `site accept-disks` without a leader of the site map group. It also stores a run only just after its admission.
These are from reading; docs/backup.md lists the first two with [bug 106](106-old-disks.md).

**Tests.** Without the comparison, replicas apply different commands in `TestNodeThatMissedARestoreFormsNoMajorityWithAPeerThatWasDown`.
`operator/node_that_missed_restore_agrees_with_idle_peer` fails before the fix and passes with it, on Linux 7.3.
