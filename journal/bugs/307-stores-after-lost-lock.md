# 307: a mapping overwrote the next holder's save after a lost lock

**Found by** the independent tester of the mount (a model), with the lock on one descriptor and the mapping on another.

**Cause.** A lost lock failed the handles through which its owner had locked, read or written. A write-back names no process, so the mapped handle was never among them.

**Fix.** After a loss, stores fail if their handle was open before it, or while a handle that had the lock is open. The second condition is needed because the kernel sends a write-back through the handle that was mapped last.
Matching the process that opened the handle was rejected: a child can lock what its parent has mapped.

**Cost.** Processes of that mount that map the file without a lock get `EIO` too.

**Test.** `TestStoresFailAfterALostLockOfAnotherHandle`.
