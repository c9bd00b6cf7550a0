# Bug 942: a larger overwrite left a file empty at a quota

**Found by** an independent tester (a model), with `O_SYNC` and with `ftruncate`. The fix of 860 had admitted the truncation.

**Cause.** The truncation was saved before the owner knew the new size.

**Fix.** The mount saves it [together with the new bytes](../quota-overwrites.md), so a refusal keeps the old content.

**First attempt.** A refused synchronous write got a short count, for the bytes that the file may regain. That only turned an empty file into a prefix, and did nothing for `ftruncate` and `O_DIRECT`.
It stays for a truncation that is saved already.

**Tests.** `TestRefusedOverwriteKeepsTheOldContent`, `TestTruncatedFileRegainsItsSizeAtAQuota`.
