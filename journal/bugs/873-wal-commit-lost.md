# Bug 873: SQLite in WAL mode lost a confirmed commit with its mount

**Found by** an independent tester (a model). After a crash or a cut of one mount, a connection on another one overwrote its last commit.

**Cause.** A commit ends with a store into the mapped `-shm` file and an unlock. That store stayed a dirty page.

**Fix.** An unlock saves the file's writes and stores first, and a fence of such a lock ends the file's other locks. See [unlock-saves-stores.md](../unlock-saves-stores.md), also for the cost.

**Tests.** `TestUnlockSavesWhatTheLockProtected`, `TestFenceOfALockOnAMappingEndsTheOtherLocks`, `TestFenceOfAMappingGuardEndsAllLocks`,
`clients/sqlite_wal_commit_is_lost_with_mount` and `clients/sqlite_wal_commit_is_lost_under_load`, each also with `--cut`.
