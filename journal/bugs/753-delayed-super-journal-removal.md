# Bug 753: a delayed removal of SQLite's super-journal committed half of a transaction

**Found by** a developer (a model), from a limit of the fix of [743](743-journal-of-lost-lock.md). The commit succeeded, and the row that it moved was in neither database.

**Cause.** The removal commits the transaction. It passed its check of the locks, and then stalled in a cut while its site was paused. Another site took one database, found the super-journal and rolled back.
The removal then arrived, so the other database counted as committed. It requires the file's version, but a rollback only reads that file.

**Fix** (`fenceSuperJournal`). Such names get no timeout. A LOOKUP of one by a process with an exclusive SQLite lock first sends an empty change of attributes, which raises the version.
Either the removal precedes that, and no database is rolled back, or it is rejected, and its repetition finds the lock lost. An error other than a refusal is ignored, because SQLite would take it for absence.

**Rejected.** Raising the version at the open: SQLite opens the super-journal only after the first rollback.

**What failed first.** Two cuts without the pause did not show it. With a slow link and a timed cut, one run in five did, because the number of round trips before the removal varies.

**What remains**, found by the independent tester of this fix (a model). Under root squash, the owner rejects the empty change of a user who may not write the super-journal, so the fix has no effect
(`known/squashed_rollback_does_not_fence_super_journal`, an expected failure). No fix was tried. A lead is an operation that raises only the version, and needs only the right to read.

**Cost.** One mutation per such LOOKUP, which changes the file's `ctime`. A commit pays that only if the mount cannot see that its caller is in `unlink`. Not measured.

**Tests** (Linux 7.3.0-fc-v892): `TestStatUnderExclusiveLockChangesSuperJournal`; `known/delayed_sqlite_commit_splits_rollback`, which failed 3 of 3 runs before and passed 3 of 3 after.

## The case with root squash is fixed

`SetAttributes.is_fence` needs only read access, which a rollback needs anyway. It is a new field, because an empty change has to keep its result: the replicas of a shard can apply one log entry before and after an upgrade.
With any other field set, it has no effect on the checks.

Each other failure of the fence now counts as a refusal of the `stat`. SQLite takes that for absence, and the check of [430](430-sqlite-super-journal.md) then refuses the removal or truncation of its journal.
So the rollback fails closed without a second mechanism. A reader under root squash can now raise a file's `ctime`.

**Tests:** `TestFenceNeedsOnlyReadAccess`, `TestSQLiteKeepsJournalIfFenceFails`, and `known/squashed_rollback_does_not_fence_super_journal`, which now passes.
