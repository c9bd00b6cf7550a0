# Bug 136: a node that missed a restore suspended another site for good

**Found by** the independent tester of the operator's tools (a model). london was removed after the backup, and both sites were restored while tokyo-3 was down. It booted while the rest of tokyo was silent.
london then said that it was removed, also after a restart and `site accept-disks`.

**Cause.** Any node answered `is_caller_removed` from its stored map, and the caller committed one such answer.

**Fix.** The node asks the leader of its site map group, which commits an empty command and must be admitted. A check of the node's own admission would still trust one that was paused during the restore.

A majority of abandoned disks can commit. So the answer has the site's history, and the caller stores its suspension only if that contains the position which it has recorded of that site.
Otherwise it is suspended until all its nodes have stopped, and its next start waits for all sites.
Rejected: ignoring such an answer. A site that was really removed gets the same one if the others were restored without it, and it would serve stale files.

**Cost.** A removed site learns of that only from a site whose map group has a leader. One commit per question.

**A second case.** An abandoned majority that answered before the restored sites had confirmed each other was believed for good. A stored removal is now withdrawn if all other sites agree with the site's history at its start,
which no site does that has removed it. Cost: a removed site that starts in isolation names that cause after 10 s, and serves nothing meanwhile. The script shows this with `--majority`.

**Tests.** `TestNodeThatMissedARestoreReportsNoSiteRemoval`, `TestSiteRemovalByAnAbandonedMajorityIsNotStored` and `operator/abandoned_node_suspends_restored_site` fail without the fix and pass with it, on Linux 7.3.0.
With `--no-crash`, the tester's first check expected london to serve while tokyo-3 objects to copies that have never served. Those look like a start on outdated disks, and must obey.
That check now expects london to wait for tokyo, `status` to name tokyo-3 as the cause of tokyo's suspension, and both sites to refuse reads. The second, after tokyo-3 was emptied, is unchanged.

**Wrong advice.** For the first 10 s of that objection, `status` showed the cause of a node that asked for `site accept-disks`, which overrules no objection. It now shows the objection.
The script no longer waits for that, and fails without the fix. `TestSuspensionNamesAnObjectionInsteadOfAnAcceptance` covers it too.
