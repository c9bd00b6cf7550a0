# Bug 758: with `locking_mode = EXCLUSIVE`, SQLite skipped a hot journal in a cut

**Found by** the independent tester of the clients (a model). A query returned half of a crashed writer's transaction.

**Cause.** A recovery repeats the journal's `stat` under its exclusive lock, and takes a refusal for absence. The check of [411](411-sqlite-refused-journal.md) began again only at the downgrade, which this mode omits.

**Fix** (`recordRecoveryRefusal`). A refused path that ends in the journal's name begins the check again for the caller's exclusive lock. That lock outlasts the error, so the same thread's next successful lookup of the journal ends the refusal, and so does its first failed call.
For an untraceable caller, only a refusal at that name itself counts, and none at an ancestor.

**A regression**, found by the independent tester of this fix (a model). At first only that lookup ended it. A connection that keeps its journal open makes none, and could not read after the heal
(`clients/sqlite_exclusive_connection_fails_after_heal`). The check's own error for `fstat` also counted as a new refusal.

**Rejected.** Counting each refusal would break a connection that keeps its lock for good after any unrelated one.

**Cost.** Reads of `/proc` for each refusal under such a lock. If the connection does not read during the cut, its first query after the heal can get the error.

**Tests** (Linux 7.3.0-fc-v892): `TestSQLiteReadFailsAfterRefusalInExclusiveMode`; `clients/sqlite_exclusive_mode_skips_hot_journal`, in which 3 of 24 queries were wrong before.
