# Bug 990: a reader in WAL mode with `mmap_size` mixed two snapshots

**Found by** the independent tester of the fix of 873 (a model). After another mount's crash, a read transaction saw a later commit without an error.

**Cause.** A new connection on the reader's mount filled the database's pages, which the kernel serves to every mapping without a request.

**Fix** (`verifyPageRead`). A page read fails while any open handle that has read pages of that file relies on a lost lock of [rule 4](../unlock-saves-stores.md).

**What remains** (from reading). The mount sees no `mmap`. It misses a handle whose pages were all filled through others, or before a takeover of the mount.

**Cost.** Other processes of that mount get `SIGBUS` in that file until the handle or the locked file is closed. [874](874-copy-past-lost-lock.md) rejected that for all lost locks; here the alternative is a wrong answer after another mount's crash.
A page read visits each such handle of its file, which was not measured.

**Tests.** `TestLostMappingLockRefusesPageReadsAndKeepsWriteBacks`, `clients/sqlite_wal_reader_with_mmap_loses_snapshot`.
