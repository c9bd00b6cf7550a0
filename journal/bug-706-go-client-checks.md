# Bug 706: the Go client skipped the kernel's checks (open in part)

**Found by** the independent tester of the clients (a model). It stored capabilities for any user, followed `link/` in a removal, and accepted NUL bytes.

**Cause.** A mount relies on the kernel for those checks, and the owner made none.

**Fix.** The owner checks what depends on the inode, and the client the rest. A bad `BlockCacheBytes` and the lock mode 0 have not been tried.

**Test.** `TestClientMakesTheChecksOfAKernel`; both scripts of 706.

[Bug 401](bug-401-owner-checks-permissions.md) has the shared design, the rejected options and the cost.
