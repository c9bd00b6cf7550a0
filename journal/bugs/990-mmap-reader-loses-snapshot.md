# Bug 990: a reader in WAL mode with `mmap_size` mixed two snapshots

**Found by** the independent tester of the fix of 873 (a model). After another mount's crash, a read transaction saw a later commit without an error.

**Cause.** A new connection on the reader's mount filled the database's pages, which the kernel serves to every mapping without a request.

**Fix** (`verifyPageRead`). A page read fails while any open handle that has read pages of that file relies on a lost lock of [rule 4](../unlock-saves-stores.md).

**Two more cases.** With `--cached-reads`, a connection with `mode=ro` read only pages that others had filled, and mixed two snapshots even without `mmap_size`. A read-only handle that holds an `fcntl` lock now counts
as a reader of pages there. Without that flag, the same script passed: the kernel drops a file's pages when an uncached handle maps it. And a takeover now passes on which handles have read pages, and their locks.

**What remains** (from reading). The mount sees no `mmap`. It misses a handle whose pages were all filled through others after its `mmap`, or with `--cached-reads` if its process has no lock on that file.

**Cost.** With `--cached-reads`, SQLite can report the `EIO` as a malformed database. Other processes of that mount get `SIGBUS`, or that `EIO`, in that file until the handle or the locked file is closed. [874](874-copy-past-lost-lock.md) rejected that for all lost locks; here the alternative is a wrong answer after another mount's crash.
A page read visits each such handle of its file, which was not measured.

**Tests.** `TestLostMappingLockRefusesPageReadsAndKeepsWriteBacks`, `TestLostMappingLockRefusesPagesThatACachedLockHolderWouldRead`, `TestLostMappingLockRefusesPageReadsAfterATakeover`, `clients/sqlite_wal_reader_with_mmap_loses_snapshot`.
