# Shared locks under the read lease

## Problem
Every lock, unlock and lock test was a request to the file's owner. At 150 ms, `flock(LOCK_SH)`, a read and the unlock of an unchanged, cached file took 310 ms.
Samba tests the locks before each read, and the mount then fetched them once more for its own atomic check: 40 prefetched textures took 12.6 s, and 0.19 s at the owner.

## Options
Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| The owner logs a delegation for each site and file | It survives everything, but each file's first lock still costs a round trip, so a prefetched scene gains nothing. |
| The site's shard grants locks and logs them | A log entry for each lock and unlock, and two logs that a move must merge. In a cut the owner could still not know them. |
| The mount keeps its locks until a recall | A lock of an hour would depend on each renewal in that hour. Any expiry followed by any exclusive lock would end it, also one on another range, such as SQLite's. Idle sessions expire on purpose. |
| Treat any new version of the inode as the loss | No new state, but the mount's own `chmod`, or a plain write during a cut, would end a lock that nobody has asked for. |
| Each exclusive lock recalls the leases | Each lock reply brings a lease, so a queue of waiters would pay a further round trip per handover. |
| **The mount grants them and commits those that last 100 ms; the inode says whether it may** | Chosen. |

## Design
- A lock that lasts is an ordinary lock after 100 ms and a round trip, so failover, moves, eviction and dead mounts needed no new code. A shorter one sends nothing.
- The commit sends all of the mount's locks on the file, not the changes. It is one round trip for any number of calls, and can be repeated after an unknown outcome.
- The revocation is a log entry of its own, before the exclusive lock. A refused lock changes no inode, and a waiter needs the revocation too.
- The revocation is also the fence. A commit from an earlier generation succeeds only if the owner already has those ranges, and every later inode shows the mount whether it had.
- Under a write lease the revocation recalls nothing. A write under mandatory locks asks for it while it holds the kernel's inode lock, which its own recall could wait for.
- An unlock returns before the owner knows it. Nobody can see that, because whoever could must revoke first.
- The first version restored a delegation only when a shared lock reached the owner. But Samba and HDF5 lock each new file exclusively once, so the first reader of every file would have paid.
  Restoring always would cost a program that locks every few seconds a recall each time. So only a file's first revocation ends by itself.

## Results
Three cores of a shared machine at a load average of 56. The old program ran once, the new one three or four times; both sites ran in turn.

| | Before, remote | Before, owner | After, remote | After, owner |
|---|---|---|---|---|
| Open, `flock`, read, unlock and close, median | 309 to 312 ms | 2.6 to 3.1 ms | 0.14 to 0.17 ms | 0.15 to 0.20 ms |
| `mget` of 40 prefetched files of 200 KiB, first time | 12.6 s | 0.18 s | 0.59 s | 0.20 s |
| The same again | not run | not run | 0.09 to 0.12 s | 0.09 to 0.12 s |
| `mget` of files that Samba wrote, first time | 12.7 s | 0.19 s | 0.36 s | 0.20 s |
| The same again | not run | not run | 0.10 to 0.15 s | 0.09 to 0.12 s |

## Costs
- A file's first exclusive lock, test of one or write through Samba costs two more log entries. `mput` of the 40 files took 0.81 s against 0.76 s.
- That lock waits for the recall of the file's readers, up to 3 s in a cut, as a write does. The restoration recalls them once more.
- A shared lock that is uncommitted when its mount falls silent is lost to any revocation, not only to a conflicting lock. The mount reports `EIO`. It delegates only while 1 s of
  its lease remains, so that a lease which ends just after a heal loses nothing.
  Such a lock lasts only for the rest of that lease, so the loss can come before 3 s of silence (640, open). It was seen in 1 of 4 pauses of 2.5 to 2.7 s, and in none of 6 shorter ones.

## Checks
The seeded simulation checks the invariant at each revocation, grant, test and read, and four mutants show that it can fail. The mutant without the generation check at first survived
1,000 seeds: the model's mount gave up its lock after one refused commit, so no fenced lock was ever committed. The real mount repeats it, and now the model does.
