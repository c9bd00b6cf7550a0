# Bug 955: at a quota, emptying a log failed its writer for good

**Found by** an independent tester (a model), in the fix of [942](942-synchronous-overwrite-at-quota.md). After `: >log`, each write of the appending program gave `EDQUOT`.

**Cause.** The mount dropped the writer's refused line for the truncation. The owner then refused that as the start of an overwrite, so the line counted as lost.

**Fix.** A truncation that removes refused writes is saved at once.

**Cost.** A larger overwrite at that moment leaves the old content only in the trash.

**Test.** `TestTruncationAtAQuotaKeepsTheWriterOfALogUsable`.
