# Bug 993: a process lost its stores for another one's lock on another file

**Found by** the independent tester of the fix of 873 (a model). Its `msync` gave `EIO`.

**Cause.** The kernel writes pages back through any mapped handle, here one that relied on a lost lock of [rule 4](../unlock-saves-stores.md).

**Fix** (`verifyChange`). A write-back through a handle that has read pages is exempt. It overwrites no later change: [990](990-mmap-reader-loses-snapshot.md) refuses newer pages, and the check of their origin refuses older ones.

**What remains.** That process gets `SIGBUS` at its next page read of the file, by 990. A write-back through a handle that has read no page still fails.

**Cost.** The stores of the process that has lost the lock are saved too, unless another mount has changed the file.

**Tests.** `TestLostMappingLockRefusesPageReadsAndKeepsWriteBacks`, `clients/unrelated_process_loses_stores`.
