# Lost locks and lock queues

## Problem
A fence ends a silent mount's locks. The mount rebuilt its lock table from each reply, so the next lock call
forgot the loss, and SQLite then overwrote a row that another site had committed. `ftruncate` and `read` never checked.
Separately, 8 of 32 waiters for one remote `flock` finished in 90 s: each polled through the mount's one lock
mutex, at a round trip and a probe per attempt, and the holder's unlock queued behind all of them.

## Detecting a loss
| Option | Result |
|---|---|
| A lease on locks | Each lock would recall every reader of the file. Not built. |
| Compare the locks of any cached inode with the mount's own | Wrong: a lease does not cover locks, so a cached inode can predate the lock. |
| **Require a remaining lock in each change, and compare only inodes of a later version** | Chosen. A fence ends all of a mount's locks on a file and raises the version, so one bit suffices, and a read costs no request. |

The first version also failed a new lock call on the affected descriptor. Programs that take a second range
do not expect that, so the second version granted every new lock and failed only the I/O. That was wrong for SQLite: it
got its exclusive lock, completed its journal, failed to write, and left the database locked with a journal of outdated pages.
Now a lock on another range succeeds, and one on a lost range fails.

Failing every descriptor of the file on the mount was simpler, but stops unrelated readers. Failing only the locking descriptor
misses `fcntl` locks, which belong to the process. The kernel names the lock owner in direct reads, writes and truncations, so
the mount follows that. Descriptors opened after the loss start clean.

## Waiting
A waiter now long-polls the owner, which keeps tickets in memory. A ticket delays a later request only while its own lock
is free, so a blocked waiter cannot stop the holder's upgrade. A mount that already knows of a conflict queues without a first attempt.

| 32 waiters at 150 ms, behind a holder of 3 s | Seconds |
|---|---|
| Polling | 8 of 32 finish in 90 |
| Tickets | 14, with the holder's 3; one after another they take 10 |

`bench tools locks` times the queue from the holder's release: 10.44 s, against 10.3 s one after another. Both take two round trips per caller.

## Deadlock through sibling fetches
A miss brought the file's siblings, and a read of a sibling waited for that request. The request itself waited for the release of
its own file's write lease. Two holders that each needed to read their file for the commit then waited for each other.
The first fix let a holder's read join only a request for the same file. Since the predictor's `Load` replaced these
requests ([working-sets.md](working-sets.md)), no read waits for another file's. The `siblings` profile of `bench promises` covers it.
