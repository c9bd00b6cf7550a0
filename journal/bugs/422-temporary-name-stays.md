# Bug 422: a working directory kept the mount's temporary name

**Found by** the independent tester of the permission fixes (a model). One mount renamed a directory, and another one, with a process in it, renamed it again. `getcwd` then showed `.roamfs-RANDOM`, and `..` was the wrong parent.

**Cause.** The [relocation](410-moved-directory.md) waited for the second rename's lock, and then moved the dentry back. No lookup of the real name followed.

**Fix.** After a deferred relocation, the mount looks the directory's current path up. That costs one path walk.

**Tests:** `TestDeferredRelocationLeavesNoTemporaryName`; `known/renamed_working_directory_keeps_temporary_name`.
