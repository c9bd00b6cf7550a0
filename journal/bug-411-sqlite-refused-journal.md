# Bug 411: in a cut, SQLite read a transaction that was rolled back

**Found** twice by `tools/promisecheck`, and reproduced by the independent tester of known limits (a model). The database was reachable and its journal was not.

**Cause.** SQLite takes any error of the journal's `stat` for "no journal", and then reads the database.

**Fix.** SQLite always takes its shared lock, calls `stat`, and reads, in that order. If a LOOKUP or GETATTR of a thread is refused after that thread has locked SQLite's shared bytes of a file, its
reads of the file are refused until it unlocks, or locks another file (`fusefs/journalcheck.go`).

**Rejected.** Marking the locked files whose name is a prefix of the refused one would miss a refusal at an ancestor, and a super-journal. Failing the reads of any lock holder after any refusal would break
programs that hold a lock for hours.

**What remains.** Reads that the page cache serves do not reach the mount: SQLite's `mmap_size`, and read-only descriptors with `--cached-reads`.

**Cost.** None measured. **Test:** `TestSQLiteReadFailsAfterRefusedJournal`.
