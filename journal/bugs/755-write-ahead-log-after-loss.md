# Bug 755: one cut damaged a WAL database that only one mount had open

**Found by** the independent tester of the clients (a model), in two ways. Both need another site's `stat` or copy during the cut or pause.

| Loss | Effect |
|---|---|
| The locks on `-shm` | A second connection got the write lock and committed. The first then overwrote those frames. |
| Unsaved frames of `-wal` | The index in `-shm` still had them. A new connection wrote behind the hole, and a checkpoint copied its zeros into the database. |

**Cause.** The three files form a unit, but a loss failed only some descriptors of one. The check of [743](743-journal-of-lost-lock.md) covers the lock on the database, which survived.

**Fix** (`fusefs/writeaheadlog.go`). The volume keeps the time of each open file's latest loss. Each connection holds a lock on the database, so the mount knows since when there has been one without a break.
After a later loss in `-wal` or `-shm`, no holder can change the log or the database. Once all have closed, the next connection rebuilds the index from the saved frames.
The check needs no request: another connection can get the lock, or meet the hole, only after this mount has learned of the loss.

**Rejected.** Checking the caller's own descriptors: one that is opened after the loss has no failure. Keeping locks when only a write lease is fenced would not cover the second case.

**Cost.** After such a loss, commits fail until all connections have closed. Two map lookups per write. Not measured.

**Tests** (Linux 7.3.0-fc-v892): `TestSQLiteCannotWriteAfterLossInLog`; `clients/sqlite_log_has_two_writers_after_cut` and `clients/sqlite_checkpoints_lost_log_frames`, also with `--pause`.
