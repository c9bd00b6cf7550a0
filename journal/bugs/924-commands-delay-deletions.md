# Bug 924, open: commands can stop a shard's deletions for 90 s

**Found by** an independent tester (a model): after 40 runs of `trash restore`, removed files stayed for 90 s instead of 26 (4 of 4 runs), and after `roamfs chmod -R` in 1 of 2.

**Cause**, inferred from the 90 s. A command works under a second mount ID (`newCommandVolume`), which seems to stay registered after its close. `askMounts` then waits `MountTimeout` for it.
An enrollment that completes after the unregistration, or a late heartbeat, would do that.

**Fix.** None was tried. A shard could refuse to enroll a mount ID that has closed.

**Test.** `finds/record/trash_restore_stalls_reclamation` is an expected failure.
