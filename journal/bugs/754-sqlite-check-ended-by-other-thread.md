# Bug 754: another thread's connection ended the check of SQLite's journal

**Found by** a developer (a model), by reading the fix of [411](411-sqlite-refused-journal.md). In a cut, a reader with two threads returned a row that was rolled back after the heal.

**Cause.** Any thread's `stat` or read of the database counted as proof that the process had checked the journal. A thread that opens a connection makes both calls without that check,
and can do so while the locking thread waits for its refusal.

**Fix** (`sharedLock.recordUse`). Another thread's use counts only after a LOOKUP of the journal has succeeded under the lock.

**Rejected.** Counting only the locking thread. In WAL mode the lock lasts, so after one refusal that thread could never read again while other connections stay open.

**Cost.** A comparison per LOOKUP, and a scan of the SQLite locks for each one of a journal. Not measured. If a program changes threads between its lock and its first read, the check can last longer,
and an unrelated refusal then fails the refused thread's reads.

**Tests** (Linux 7.3.0-fc-v892): two cases of `TestSQLiteReadFailsAfterRefusedJournal`; `known/sqlite_reads_rolled_back_transaction --threads`. The script first opened only one connection, which exposed only the read of the schema.
