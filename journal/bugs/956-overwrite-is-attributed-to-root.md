# Bug 956: at a quota, the trash entry of an overwrite named root

**Found by** an independent tester (a model), in the fix of [942](942-synchronous-overwrite-at-quota.md). The user who had overwritten a file could not restore it.

**Cause.** The truncation now arrived in a commit, which had no credentials.

**Fix.** That commit carries those of the truncating call, with their exposure sum. The mount and the owner now share the test for an operation that adds such an entry.

**Cost.** The credentials, in one log entry for each overwrite at the limit.

**Test.** `TestTrashNamesTheUserOfAnOverwriteAtAQuota`.
