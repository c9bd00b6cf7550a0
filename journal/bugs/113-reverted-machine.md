# Bug 113: a reverted machine and a lagging node overwrote a current disk

**Found by** the independent tester of the storage fixes (a model). 24 of 24 saves were lost although an intact disk had them.

**Cause.** Shards elected leaders before their site was admitted, so the two old disks continued the wrong history. Once shards waited for the admission, no file was lost, but the
site map group, which has to elect first, still replaced the current disk's log. The site's history then lacked what the other sites had recorded, and they never confirmed it again.

**Fix.** Each history report names a committed entry of that group. While one of its voters is absent, a node that is not admitted asks the other sites for that entry, and
votes only for a log that reaches it. It needs as many answers as its admission needs confirmations. The other sites answer from their voters' rows, without a leader: otherwise two sites that
start together, each with a node down, would wait for each other. The comparison only prevents damage; the ancestry of the history still decides the admission.

Checking only the node's own candidacy was not enough, because a node that is still admitted could win its vote.

**Cost.** A site that starts with a voter of the site map down needs one more round trip, and up to 0.5 s more if the other site has one down too.

**Tests.** `TestRevertedMachineWritesNothingToALaggingVoterBeforeTheAdmission`, `TestRevertedMachineAndLaggingNodeLeaveTheHistoryOfTheThirdIntact`, and `operator/reverted_machine_overwrites_current_disk`.

[Bug 106](106-old-disks.md) has the shared design, the rejected options and the cost.
