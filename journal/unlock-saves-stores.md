# An unlock saves what its lock protected

## Problem

A program that shares memory through a mapping expects the next holder of a lock to see its stores. They were lost with their mount after the unlock ([bug 873](bugs/873-wal-commit-lost.md)).

## Rules

1. The owner releases or downgrades an exclusive lock only after the file's writes and stores are saved or rejected, or by a fence. If the save is refused, so is the unlock, and the background repeats both (`volume/unlocksave.go`).
2. For a mapped file, the process's writes to the other files of its directory are saved first. With `synchronous = NORMAL`, the saved `-shm` would otherwise name frames that the log has lost.
   Files elsewhere are left out, so that a log at a site that is cut off keeps no lock.
3. A fence of an exclusive `fcntl` lock on a file that its mount had mapped ends all locks on that file (`Lock.guards_mapping`, format 5). SQLite ignores the result of that unlock, so rule 1 alone confirms a commit whose
   fault falls between its `fsync` and the save. The other connections now fail instead, and the next one rebuilds `-shm` from the log.
4. A process that has lost its `fcntl` locks on a mapped file neither reads nor overwrites later changes of the other files in that directory (`volume/mappinglock.go`). Rule 3 alone let a reader on a healthy mount
   [mix two snapshots](bugs/873-wal-reader-loses-snapshot.md). An access verifies those locks only if another mount has changed its own file. If it has mapped that file too, the mount [fills no pages of it](bugs/990-mmap-reader-loses-snapshot.md).
5. The release or downgrade fails if writes or stores of the file were lost under the lock.

Rule 3 is from SQLite's behaviour as the model recalled it, and has a test of its mechanism. Without it, 16 faults under load did not hit that interval. `protosim/mapping_guard_test.go` has its invariant.

| Rejected | |
|---|---|
| Saving only while another mount has a lock | A mount cannot see delegated locks, and a new connection can arrive just before the fault. |
| Refusing a second mount's lock on `-shm` | It names one application, and ends a use that works. |
| Instead of rule 4, keeping the other locks in force | A new connection then finds the index in use, does not rebuild it, and overwrites the commit that rule 3 protects. |
| The same, and granting no lock until all are released | One idle connection on any mount would block the database for good. Neither helps the reader whose own mount was fenced. |
| Writing back without a drop | No notification does that. `syncfs` covers all files, and a descriptor of the mount's own would need a real `open`. |

## Cost

One more log entry for each unlock that follows a change, one for each sibling, and the file's page faults again. One mount at the owner, two alternating runs on shared cores, in ms:

| | Before | After |
|---|---|---|
| A commit in WAL mode, `FULL` | 9.1, 10.4 | 16.1, 13.0 |
| A commit in WAL mode, `NORMAL` | 5.8, 7.0 | 16.0, 13.6 |
| A commit with a rollback journal | 22.0, 16.4 | 19.0, 25.3 |
| `flock`, append, unlock | 2.2, 2.4 | 3.8, 5.4 |
| `fcntl` lock, store, unlock | 2.9, 2.2 | 5.8, 8.6 |

A mount's failure during a write transaction now ends the WAL connections of all mounts, some by `SIGBUS`.
