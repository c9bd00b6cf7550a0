# Bug 417: a mount in a container missed a file that was replaced by a rename

**Found by** the independent tester of the permission fixes (a model). It gave `ENOENT` or `ESTALE` in 39 of 80,000 calls.

**Cause.** The fix of 404 kept one record of repetitions per thread, and all such callers are thread 0.

**Fix.** At first, thread 0 got `ESTALE` only once per name. The mount now [proves that the call is no rename](404-rename-with-two-winners.md).

**Tests.** `TestUnknownThreadsFindAFileThatIsBeingReplaced`; `guards/container_mount_misses_replaced_file`.

[Bug 416](416-regressions-of-404-and-410.md) has the shared design, the rejected options and the cost.
