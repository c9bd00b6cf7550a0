# Client writes

Figures are from `go test -bench BenchmarkClient ./client` at commit d40755c: one site with three nodes
in the test process, 16 threads, 4 KiB files, 3,000 operations, three alternating rounds. Other jobs kept
the 32-thread machine at a load average of 75 to 110, so only ratios within a round mean anything.

## The buffer is an overlay

The first design kept a complete copy of the file's slice list while the write lease was held. It was
dropped before it was built: the owner changes `Extent.site` of committed slices during a commit or a
handoff, so the copy would name replicas that are gone. `filebuffer.Buffer` holds only uncommitted
slices, on top of the currently leased inode. Applying it twice is harmless, so a read is correct on
either side of a commit's reply, and so is a repeated commit.

Bytes are appended to one open extent whatever their offset. That packs scattered writes without a
second structure for dirty ranges. A 4 MiB region with more than 64 slices below 256 KiB is rewritten
at the commit. Only the span of the small slices is rewritten, so a log does not copy its whole last
region again: `TestCommittedAppendsAreCompacted` bounds the extra bytes at 4 KiB per committed append.

A write that finds the dirty budget exhausted waits only for uploads of its own file. A shared semaphore
would deadlock once idle open files hold the whole budget in unsealed extents.

## Buffered creates

Problem: the kernel serialises the creates of one directory, so a log entry per create limits a
directory to one file per fsync. Under the directory's write lease, create, write and close are one entry.

| Operations a second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| create, write, close in one directory: buffered | 2,452 | 2,884 | 2,917 |
| the same without the directory lease | 1,142 | 1,942 | 1,222 |
| create, write, fsync, close, rename: buffered | 1,306 | 2,227 | 1,927 |
| the same without the directory lease | 988 | 1,954 | 954 |

The gain was 1.5 to 2.4 times for creates and 1.1 to 2.0 times for saves. The Go client has no directory
lock, so this does not include the gain from shortening the kernel's. The comparison sets
`minCreateStreak` to 2^30.

The lease costs two log entries, and a recall for each reader. It is therefore taken only for the third
create in a row, and not for 2 s to 2 min after a recall.

### Many concurrent creators

256 threads created 70,000 files, one directory after another, and missed the cache 38,000 to 81,000
times. A directory that loses its read lease under continuous creates does not get it back, so each
further create costs a lookup and is unbuffered.

- First guess: the listing after the acquisition replaced the lease that unbuffered creates kept. Creators
  now wait for the acquisition. That alone left 24,000 and 68,000 misses.
- A trace showed the cause. A thread that had joined the directory's first fetch woke up after another
  thread had begun a mutation, missed, and sent a read that replaced the kept lease. Whether to wait for own
  mutations is now decided under the lock that starts a fetch: 4,400 and 4,200 misses.

The time did not improve: 38 s in both runs, against 34 and 39 s. In a profile before these changes,
the client's calls had 7% of the CPU time and garbage collection 28%. The shards spent 11% on reading the
mount's history of the directory, which lists an outcome for each mutation in flight.

## Deferred release

After fsync, close has nothing to commit, and its release would be queued before the rename that follows.
It is sent 25 ms later instead. Saves a second, deferred against immediate: 1,306 / 1,315, 2,227 / 2,187
and 1,927 / 1,844. The expected gain did not show: the difference is within the noise. The delay stays
because it also lets an immediate reopen keep the lease.

## Release requests during an acquisition

A release request can overtake the reply that grants the lease. Releasing at once makes two contending
mounts trade the lease without ever writing. Waiting for the reply deadlocks if the request is about an
older lease and the acquisition is queued behind the mount that waits for it. The request therefore waits
for one second, and then releases and bans that fence.

Two wrong guesses:

- A truncating open forgot its clean lease and acquired a new one, to save a log entry. Reading the code
  showed the same deadlock when a release request already waits for the operation lock. It now releases first.
- A write waited until the owner granted a read lease. A site withholds that lease while another of its
  mounts waits to acquire, so both waited. The write is now committed before it returns in that case.

## Commits with an unknown outcome

A refused commit keeps the buffer, and no write is accepted until its outcome is known. If a retry finds
the lease ended, the first attempt may have succeeded and released it.

| Option | Result |
|---|---|
| Compare the inode's size and modification time with the buffer's (the first design) | Wrong both ways. A later write by another mount gave EIO for saved bytes. A `utimens` by another mount to the buffer's time gave success for lost bytes. `commit_test.go` reproduces both. |
| Record each mount's last successful commit in the file | Not built. Every buffered create would write one more row, and the answer is freed with the file. |
| Resend with the same sequence number | Not built. The mutation would stay unresolved, which holds the floor down and blocks the reads that wait for it. |
| **Ask for the recorded outcome** | `CommitWrite.confirm_sequence` is a mutation, so it raises the floor: a delayed copy cannot succeed after the answer. Until then each mutation of that fragment lists the sequence in `Abandoned.unconfirmed`, which keeps the outcome below the floor. It costs one log entry after a refusal, and nothing otherwise. |

The question has fence 0, so a node that ignores the new field answers "lost", never "saved". If the file
has been freed meanwhile, so have its outcomes, and the handle reports ESTALE like every call on that file.

The same tests found that the creator of an empty file got EIO after a fence, although it had lost nothing.

## Limits and synchronous writes

The first tests of the limits, of `O_SYNC` and of the timer found three faults. A rename within a full
directory failed with ENOSPC, because the limit was checked after each operation. A create in a full directory
was buffered, so it failed only at `close`. `pwritev2` with `RWF_DSYNC` saved nothing: only the flags of the
handle were read, and the kernel sends no FSYNC after a direct write.
