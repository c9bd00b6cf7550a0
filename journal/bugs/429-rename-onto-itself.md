# Bug 429: a rename onto the same name needed permissions

**Found by** `TestPathCallsMatchALocalDisk`, in 2 of 300 seeds. After another mount's rename of a file, `rename(x, x)` in a sticky directory gave `EPERM` instead of 0.

**Cause.** The two lookups of the call got two [placeholders](404-rename-with-two-winners.md), so the kernel did not see that source and target were one file.

**Fix.** A rename's consecutive lookups of one name get the same placeholder. It keeps its first handler, because a revalidation proves no lock. That costs one more read of `/proc`.

**What remains.** An untraceable caller, and two hard links of one file, can still get the error. The call has no effect in any case.

**Test** (Linux 7.3): `TestRenameOntoItselfNeedsNoPermissionAfterARemoteMove`.
