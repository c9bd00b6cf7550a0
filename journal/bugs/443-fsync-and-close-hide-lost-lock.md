# Bug 443: `fsync` and `close` succeeded after a lost lock

**Found by** the independent tester of the core (a model), 6 s after a paused mount had resumed.

**Cause.** A mount discovers a fence with its next request for the file. An `fsync` without unsaved writes sent none, and the kernel releases a `flock` only after `close` has returned.
On a process's second descriptor, only reads, writes and truncations checked its `fcntl` locks, so `fallocate` even extended the next holder's file.

**Fix.** On a handle that relies on a lock, both calls check the inode: the leased one, or else the owner's. `close` and unlock check the lock owner that the kernel names.
For `fsync` and `fallocate` it names only a thread, whose process is compared with that of each lock.

**Cost.** Under a lock and without a read lease, those calls take a round trip. In a cut, such an `fsync` is refused, and such a `close` waits for the refusal, also that of a child's copy.
A lock of an open file description looks like one of its process, so its loss can fail that process's other descriptors of the file.

## The remaining cases

Both were first left open, because the remedy can fail a call whose lock was intact. The rule is now that a call succeeds only if each lock that may cover it is known to have lasted.

- A `close` under a lock that has no lease and cannot reach the owner gives `EHOSTUNREACH`, as `fsync` did. So does the Go client's `Close`. The earlier reason against that, that a program takes a complete save
  for failed, was the lesser harm: a program that checks only `close` took a lock that another site had since held for its own. That `close` waited for the refusal anyway. A refused unlock alone still fails no `close`.
- `fsync` and `fallocate` no longer skip a descriptor that has had another lock, and those of an untraceable caller depend on every `fcntl` lock of the file. Threads with their own open file descriptions could then fail each other,
  which was the reason for the skip. But a write names the thread and its lock owner, so after one the check is exact. Reading the `fcntl` command from `/proc` at each lock was rejected: SQLite takes several for each statement.

**Cost**, not measured: one atomic load for each write, and a read of `/proc` for an `fsync` without an earlier write while the file has locks.

**Tests** (Linux 7.3.0-fc-v892): two cases of `TestLostLockFailsEveryCallOnItsHandlesOnly`, `volume/lockcheck_test.go`, `TestSyncChecksOnlyTheLockOwnerOfItsThreadsWrite`, and `history/fsync_and_close_hide_lost_lock`.
