# Bug 734: a stopped mount gave its lock waiters errno 512

**Found by** the independent tester of the clients (a model). `flock` failed with the kernel's internal `ERESTARTSYS` when the mount got `SIGTERM`.

**Cause.** The mount answered `EINTR`, which the kernel converts for a lock request on the assumption that a signal is pending.

**Fix.** A stopping mount answers `ENOTCONN`.

**Tests** (Linux 7.3): `TestStoppedMountFailsItsLockWaiters`; `clients/stopped_mount_leaks_erestartsys`.
