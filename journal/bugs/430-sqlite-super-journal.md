# Bug 430, in part: a cut committed half of an SQLite transaction over two databases

**Found by** the independent tester of the clients (a model), on Linux 7.3.0. A row that the transaction moved was in neither database after the heal.

**Cause.** As in [411](411-sqlite-refused-journal.md), SQLite takes any error of `stat` for absence. `pager_playback` discards a journal whose super-journal it cannot see.
`pager_delsuper` removes a super-journal if it sees none of the other journals. Both mean "committed" for one database, while the other is rolled back.

**Fix** (`fusefs/superjournal.go`). A thread that has had a path refused after its process's exclusive SQLite lock, and has not written since, cannot remove a super-journal. Nor can it remove or truncate
a journal that names one, which the journal's last 8 bytes show. SQLite then reports an I/O error, and rolls back after the heal. Transactions on one database are not affected.

**What failed first.** The first fix counted any shared lock, and a database in WAL mode keeps one for good. The independent tester of the mount's fixes (a model) found that one refusal
then failed such transactions long after the heal (`known/sqlite_is_refused_after_heal`, `known/sqlite_commit_fails_after_foreign_refusal`).

**Second fix** (`fusefs/foreignjournal.go`). If one database is outside the mount, the removal is not the mount's to refuse. The mount sees only the `stat`. Each error has the same effect, and success would be a wrong answer.
So that call waits for the heal, which breaks the limit of 5 s but loses nothing. The mount recognises it by its path, and by the counterpart that the process has open in another file system.
A waiting LOOKUP would block its directory, so it gets a [placeholder](404-rename-with-two-winners.md), whose GETATTR waits. Killing the process would keep both promises, but lose its other work.

**What remains.** The wait itself. The mount cannot recognise the call of an untraceable caller, and a mount that stops fails it. If the kernel's one repetition is refused too, that LOOKUP waits, and blocks its directory.

**A failed attempt.** For thread 0, a refused LOOKUP of a super-journal's name waited too. `--untraceable` still lost the row. Its whole directory is unreachable, and the request for an ancestor does not show the rest of the path.
Letting each refusal of thread 0 wait would block all of its programs in a cut.

**Cost.** One map lookup per write, removal and truncation, and reads of `/proc` for each refused path. Not measured. Where all callers are thread 0, any process's refusal fails the commit of such a transaction, until each database that was being written then is unlocked.

**Tests.** `TestSQLiteKeepsJournalsAfterRefusal`. `known/sqlite_commits_half_of_attached_transaction` failed before and passes now, also with `--truncate` and `--reverse`. So do `--local` and `--local --reverse`, which lost the row before the second fix (Linux 7.3.0-fc-v892). `--timed` and `--untraceable` are expected failures.
