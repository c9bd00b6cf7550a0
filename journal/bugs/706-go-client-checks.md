# Bug 706: the Go client skipped the kernel's checks

**Found by** the independent tester of the clients (a model). It stored capabilities for any user, followed `link/` in a removal, and accepted NUL bytes.

**Cause.** A mount relies on the kernel for those checks, and the owner made none.

**Fix.** The owner checks what depends on the inode, and the client the rest. A negative limit and an unknown lock mode give `EINVAL`, and a huge limit no longer sizes the tables of a new client.

**Test.** `TestClientMakesTheChecksOfAKernel`, `TestInvalidLimitsAndLockModesAreRefused`; both scripts of 706.

[Bug 401](401-owner-checks-permissions.md) has the shared design, the rejected options and the cost.
