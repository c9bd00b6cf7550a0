# Bug 418: `mv` and `rmdir` took 1 s per directory that another mount had moved

**Found by** the independent tester of the permission fixes (a model). Twelve directories took 12.3 s instead of 0.24.

**Cause.** The relocation of the fix of 410 waited for a lock that the caller held.

**Fix.** Outside `open`, `stat` and `chdir`, only a directory in use is relocated.

**Test.** `TestUnusedMovedDirectoriesDelayNoRenameAndFollowTheNextMove`; `guards/moved_directories_stall_renames`.

[Bug 416](416-regressions-of-404-and-410.md) has the shared design, the rejected options and the cost.
