# Bug 412: an `fcntl` lock outlived its process

**Found by** the independent tester of the mount (a model). A read lock that was taken through a read-only descriptor lasted as long as a child kept that descriptor.

**Cause.** Read-only handles had `FOPEN_NOFLUSH` unless the file had been locked before. FLUSH is the only request that names the closing process.

**Fix.** The optimization is gone, except in sealed trees, which record no locks. Checking whether the holder's process lives would have missed a close without an exit.

**Cost.** One more request per close. [kernel-cache.md](kernel-cache.md) measured this variant: 2.16 requests per operation of its `hot` load instead of 1.46, and
57,400 and 41,400 operations a second instead of 68,900 and 74,700.

**Tests:** `TestCloseOfReadOnlyDescriptorEndsRecordLocks`, and `TestReadOnlyHandleSendsFlush`, which required the opposite before.
