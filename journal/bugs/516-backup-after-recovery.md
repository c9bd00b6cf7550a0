# Bug 516: a backup was at one site after a recovery

**Found by** the independent tester of the sealing fixes (a model). The loss of its copy's site then destroyed it.

**Cause.** The lost site had held only its extents, and the recovery did nothing while one copy was complete.

**Fix.** The owner fetches them again, and the procedure repeats `--copy-at --wait` for every backup.

**Test.** `TestBackupIsAtTwoSitesAgainAfterLossOfItsExtents`; `sealing/backup_has_one_site_after_recovery`.

[Bug 501](501-backup-at-one-site.md) has the shared design, the rejected options and the cost.
