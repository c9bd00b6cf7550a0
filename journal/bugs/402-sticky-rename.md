# Bug 402: `rename` in a sticky directory replaced another user's file

**Found by** the independent tester of the guards (a model). That file had just been saved at another mount.

**Cause.** Only the kernel applied the sticky rule, to the target that it had cached.

**Fix.** The owners of the directory and of each child check the rule in the log entry.

**Test.** `TestOwnerChecksNameChanges`; `guards/sticky_rename_replaces_foreign_file`.

[Bug 401](401-owner-checks-permissions.md) has the shared design, the rejected options and the cost.
