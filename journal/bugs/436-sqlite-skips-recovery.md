# Bug 436: a cut during SQLite's recovery let it read a transaction that was rolled back

**Found** as a lead by the independent tester of the clients (a model), and confirmed in `sqlite3PagerSharedLock`.

**Cause.** A refused `open` of a journal is harmless: SQLite assumes that it is hot. But it then takes the exclusive lock and calls `stat` again. After an error it downgrades and reads without a rollback.
The check of [411](411-sqlite-refused-journal.md) had ended at the `fstat` before that.

**Fix.** A downgrade restarts that check if its thread has had a refusal since the upgrade, and no write since.

**Cost.** Where all callers are thread 0, any refusal during a commit fails the reads of a cursor that stays open across it.

**Tests** (Linux 7.3.0-fc-v892): `TestSQLiteReadFailsAfterRefusedJournal`; `known/sqlite_skips_recovery_in_cut`, which failed before.
