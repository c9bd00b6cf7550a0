# Bug 411: in a cut, SQLite read a transaction that was rolled back

**Found** twice by `tools/promisecheck`, and reproduced by the independent tester of known limits (a model). The database was reachable and its journal was not.

**Cause.** SQLite takes any error of the journal's `stat` for "no journal", and then reads the database.

**Fix** (`fusefs/journalcheck.go`). SQLite takes its shared lock, calls `stat` on the journal, and calls `fstat` on the database before it uses any page. From the grant of that lock until
the process's first READ or GETATTR of the file, a thread that has had a LOOKUP or GETATTR refused gets those requests refused too. The file's attributes are expired at the grant and get no
timeout in that interval, so the `fstat` reaches the mount even if the page cache serves each read, as with `mmap_size` or `--cached-reads`. The record belongs to the process, because a second
connection in another thread sends no lock request.

**What failed first.** The first fix refused only READ, for the locking thread, until the unlock. Cached pages passed it, and the independent testers of the connectors and of the core (models) found two regressions.

| How it showed | Cause |
|---|---|
| One refused `stat` of an unrelated path during a query broke the connection, also after the heal. | No read ended the interval. |
| After a cut, a thread never read its database again. | A refused lock was recorded too, and a close did not remove it. |

**Rejected.** Marking the locked files whose name is a prefix of the refused one would miss a refusal at an ancestor, and a super-journal. Dropping the pages would turn the error into `SIGBUS`.
Checking the journal at the lock request leaves a gap before SQLite's own check.

**Cost.** One notification and one GETATTR per transaction. Not measured. Where all callers are thread 0, any process's refusal counts, and only a READ ends the interval.

**Tests:** `TestSQLiteReadFailsAfterRefusedJournal`; `known/cached_sqlite_reads_rolled_back_transaction`. A variant of that script with `mmap_size` passed before the fix too, probably because SQLite unmaps a changed database and then reads its first page.
