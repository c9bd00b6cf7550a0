# The fix of 873 let a reader in WAL mode mix two snapshots

**Found by** the independent tester of that fix (a model). After another mount's crash, a read transaction on a healthy mount saw one table from before a commit and one from after it, without an error.

**Cause.** The fence ended all locks on `-shm`, and so the read mark that holds back a checkpoint. That reader touched only the database again, whose own lock was intact.

**Fix.** Rule 4 of [unlock-saves-stores.md](../unlock-saves-stores.md), which also has the rejected options. It covers a checkpoint or a writer that has lost its locks too.
A truncation and the verification before it are two steps. For mappings, see [990](990-mmap-reader-loses-snapshot.md).

**Cost.** For such a process, one request for each new version of a file beside the mapped one, unless the mount has a lease on the mapped file. Its small writes there take the write lease even under contention.
The loss also fails its older descriptors of unrelated files in that directory. A commit in WAL mode at the owner took 13.4, 10.8 and 13.7 ms, and 14.3, 13.6 and 11.7 ms before (alternately, on shared cores).

**Tests.** `TestLostLockOnAMappingFailsTheFilesBesideIt`, and `clients/sqlite_wal_reader_loses_snapshot`, also with `--cut`.
