# Bug 443: `fsync` and `close` succeeded after a lost lock (fixed in part)

**Found by** the independent tester of the core (a model), 6 s after a paused mount had resumed.

**Cause.** A mount discovers a fence with its next request for the file. An `fsync` without unsaved writes sent none, and the kernel releases a `flock` only after `close` has returned.
On a process's second descriptor, only reads, writes and truncations checked its `fcntl` locks, so `fallocate` even extended the next holder's file.

**Fix.** On a handle that relies on a lock, both calls check the inode: the leased one, or else the owner's. `close` and unlock check the lock owner that the kernel names.
For `fsync` and `fallocate` it names only a thread, whose process is compared with that of each lock.

**Cost.** Under a lock and without a read lease, those calls take a round trip. In a cut, such an `fsync` is refused, and such a `close` waits for the refusal, also that of a child's copy.
A lock of an open file description looks like one of its process, so its loss can fail that process's other descriptors of the file.

## What stays open

Neither case has a failed attempt.

- A `close` that cannot reach the owner succeeds if its writes are saved, as after a refused unlock. It cannot know of a loss, and a refusal would make programs take a complete save for failed.
- The comparison of processes needs a traceable caller. It skips a descriptor that has requested a lock itself, since threads with their own open file descriptions would otherwise fail each other.

**Tests** (Linux 7.3.0-fc-v892): two cases of `TestLostLockFailsEveryCallOnItsHandlesOnly`, and `history/fsync_and_close_hide_lost_lock`. With `--cut` it is expected to fail.
