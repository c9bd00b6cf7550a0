# Bug 113: a reverted machine and a lagging node overwrote a current disk (open in part)

**Found by** the independent tester of the storage fixes (a model). 24 of 24 saves were lost although an intact disk had them.

**Cause.** Shards elected leaders before their site was admitted, so the two old disks continued the wrong history.

**Fix.** Shards elect only after the admission, and no file is lost. The site map group must elect earlier, and the other sites do not confirm the site again. Asking them before that election has not been tried.

**Test.** `TestRevertedMachineWritesNothingToALaggingVoterBeforeTheAdmission`. `operator/reverted_machine_overwrites_current_disk` is an expected failure.

[Bug 106](bug-106-old-disks.md) has the shared design, the rejected options and the cost.
