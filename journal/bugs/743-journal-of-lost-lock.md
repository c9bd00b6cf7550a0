# Bug 743: an SQLite connection that had lost its lock undid a later commit

**Found by** the independent tester of the clients (a model), with one cut and SQLite's defaults.

**Cause.** A lost lock failed only the calls on its own file. The former holder wrote its cached pages into the next holder's journal, whose rollback then restored them.
It could also remove, truncate or zero that journal, or commit to a write-ahead log that was gone.

**Fix** (`fusefs/journalfence.go`, `volume/precondition.go`). If a process has SQLite's lock on a database, its changes of that name's `-journal` and `-wal`, and of a super-journal, first read the database
through the locked descriptor. That fails after a loss. A pause or a cut can follow the check, so a write makes it under the journal's write lease. A removal or truncation
requires the version that the journal had before it (`Operation.required_version`).

**Rejected.** Failing all writes of such a process would also fail its log of the error.

**What failed first.** The version came from an `Inspect`. A mount that already had the write lease then wrote without raising it. A read ends that lease.
The independent tester of this fix (a model) found that the VFS `unix-excl`, which takes no shared lock first, was not covered (`guards/sqlite_unix_excl_is_not_fenced`).
Nor were the writes of smbd, whose locks belong to descriptors. Its `utimes` on such a journal hung, because a change of times is repeated after a lost lock (`clients/samba_journal_is_not_fenced`).

**Limits.** Other programs that protect one file by a lock on another learn of a loss only from the locked file. A super-journal needed more: see [753](753-delayed-super-journal-removal.md).

**Cost.** One request to the journal's owner per removal or truncation, and a read of the database's cached inode per write. Not measured. Where all callers are thread 0,
a connection that has lost its lock fails the commits of the others until it ends its transaction.

**Tests** (Linux 7.3.0-fc-v892): `TestMutationChecksItsPreconditionAgainAfterARemoteWrite`, `TestWriteChecksItsPreconditionUnderTheLease`, `clients/sqlite_journal_of_lost_lock_undoes_commit`,
and `clients/sqlite_with_lost_lock_changes_other_journal`, whose four journal modes all failed before.

**A regression**, found by the independent tester of the late fixes (a model). The record of an open file description's lock outlived its release, so after its loss the process could write no journal again
(`history/closed_descriptor_lock_fails_journal_writes`). The release now removes it.

**A gap**, found by the same tester. SQLite for Windows unlocks the shared range before each upgrade, which removed the record, so a rollback after a failed upgrade could remove the next holder's journal
(`clients/samba_failed_upgrade_ends_journal_fence`, which sends those requests itself). The record now outlasts an unlock of exactly that range.

**Another gap.** A lock that `F_SETLKW` had granted got no record, and so none of the checks for SQLite, whose default build does not use that call for it. Both calls now record their result
(the case "blocking lock" of `TestSQLiteReadFailsAfterRefusedJournal`).
