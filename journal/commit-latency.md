# The latency of one durable change

## Problem

One thread's unlink took 2 ms and its save 4 ms, where an fsync takes 0.3 ms. `tar x` took 3.7 ms for each file.
One directory's shard managed 1,900 creates a second, and its readers waited a second.

"Idle" figures are from a 32-core VM with nothing else on it, but with other tenants on its host: the same
program varied by 30% between clusters. "Loaded" figures are from a shared one at a load average of 50 to 150.
The program of the 2 ms took 1.3 ms on these hosts. Variants ran alternately, and cells list every run. "Before" is `ea5fa6b`.

## Where the time goes

Temporary timestamps in all processes, written to one shared mapping. Medians of 400 unlinks, idle; three runs
agreed within 30 µs at each step.

| Step | µs |
|---|---|
| The kernel's lookups and its UNLINK, until the mount sends | 145 |
| To the leader's connection reader, and through the mailbox | 105 |
| Checks and encoding | 70 |
| Raft, and to the first follower's reader | 105 |
| To its log writer, and `pwrite` | 75 |
| **`fdatasync`** (alone, three at once take 205 to 285) | **335** |
| The acknowledgement reaches the leader | 100 |
| Raft commits, and the shard's goroutine starts | 95 |
| Apply | 90 |
| The reply reaches the mount's worker | 145 |
| The application runs again | 85 |
| Total | 1,350 |

The roofline is one fsync, 0.3 ms, and six wake-ups of another process at 60 to 100 µs each: about 0.8 ms.
No step but the fsync has more than 11%. `perf stat` counts 70 context switches for each operation in the mount
and the three nodes (loaded), and the runtime's monitor thread has 17% of the CPU time, but little of that is on the path.
Sockets were already written directly, and the log's segments prewritten.

## What did not shorten it

Median µs of 300 unlinks, and saves a second of 16 threads in their second run of 1 s, idle. Each row changes one thing.

| | Unlink | Saves |
|---|---|---|
| Reference | 1,212, 1,519, 1,598 | 1,747, 1,675, 1,576 |
| Socket calls that bypass the scheduler | 1,259, 1,605, 1,704 | 1,980, 1,659, 1,678 |
| The log with `O_DIRECT` and `O_DSYNC` | 1,222, 1,468, 1,331 | 1,944, 1,701, 1,717 |
| The leader starts its write before it sends | 1,362, 1,521, 1,370 | 1,845, 1,759, 1,683 |
| `GOGC=400` | 1,251, 1,487, 1,573 | 2,059, 1,691, 1,706 |
| Those four together | 1,343, 1,541, 1,560 | 1,854, 1,857, 1,624 |
| Readers poll their sockets for 2 ms, bypassing the scheduler | 1,528, 1,789, 1,277 | 1,592, 1,514, 2,006 |
| Busy loops at `SCHED_IDLE` keep all cores awake | 4,740, 2,615, 1,812 | 602, 1,023, 1,223 |

My guess was that sleeping cores cost half of the time. Neither way to keep them awake helped, and no row is
beyond the noise in the right direction. The socket calls stayed for another reason: three idle nodes used 242 and
268 ms of CPU time in 3 s against 303 and 329, with 40% fewer context switches (loaded).

Not built: applying an entry that both followers have synced before the leader has. The leader's sync ends
50 µs before the first acknowledgement arrives, so it would gain only on a slow disk.

## Fewer entries

A directory of ten files cost `tar x` 25 entries: three for `mkdir` (prepare, decide, resolve), five for each of
the first two files, whose creates were not buffered, one for the write lease, eight for the other files and three
for the directory's times, owner and mode. A directory that the mount has just made now gets the lease for its
first create, which leaves 17. Idle, 500 files in 56 directories, with all changes of this entry:

| Seconds | Before | After |
|---|---|---|
| `tar x` | 1.98, 2.03, 1.98 | 1.51, 1.54, 1.74 |
| `cp -a` | 1.92, 1.97, 2.20 | 1.75, 1.84, 2.19 |
| `rm -r` | 0.71, 0.77, 0.88 | 0.83, 0.88, 1.06 |
| One unlink, median µs | 1,207, 1,281, 1,391 | 1,300, 1,313, 1,300 |

"After" also has the unrelated commits since `ea5fa6b`, and the timestamps, switched off.
`rm -r` has the same entries as before; why it is slower is not isolated.

A directory in its parent's shard would need one entry instead of three, 12% of the rest. That was rejected without
a trial: shots arrive by `cp -a`, and all their later reads and moves would use fewer shards.

## One directory's shard

Each proposal took the Raft lock and wrote to two sockets. The commands of one round of the mailbox now go to Raft
together. A round takes 16 mutations instead of 128, so the backlog waits where reads pass it.

`roamfs bench shared-directory --duration 2s`, idle:

| | Before | After |
|---|---|---|
| Creates a second, alone | 2,026, 1,957, 1,927 | 4,486, 4,473, 3,885 |
| With 100 readers | 2,052, 1,869, 1,749 | 3,848, 3,930, 3,189 |
| Local readers' p99, ms | 874, 1,012, 1,105 | 29, 39, 43 |
| Remote readers' p99, ms | 2,586, 2,607, 2,757 | 2,823, 2,543, 2,530 |

I expected the remote readers to gain too. They do not wait for the writers: each of their operations is several
serial reads across the link, because the directory gets no leases.

Each change on top of the one before, loaded:

| | Creates a second, alone | Local readers' p99, ms |
|---|---|---|
| Parent of `fffd920` | 2,440, 2,123, 2,260 | 869, 1,017, 921 |
| Batched proposals and rounds of 16 (`fffd920`) | 2,675, 2,729, 2,988 | 123, 53, 63 |
| A larger row cache, and one write for each row and batch (`63d4df8`) | 3,298, 3,767, 3,382 | 83, 119, 200 |
| 64 idle coroutines instead of 8, and a raw clock call (`ddcb5e9`) | 3,865, 3,348, 2,604 | 55, 73, 100 |

The last row is within the noise. It removes stack growth and part of the clock's cost, which were 6% and 7% of
the shard's profile. Pebble's point reads were 23% before the larger cache.

## Saves of 16 threads: no gain

A request took 3.5 to 4.1 ms, of which 2.5 to 3.0 ms were between the shard's dispatch and its apply. A log batch had
113 kB, and its sync took 0.5 ms at the median and 0.7 ms on average. The writer was busy 80% of the time. A
proposal held the Raft lock for 0.2 ms, mostly for two socket writes, so I blamed that lock and the writer's gaps.

`shotbench save --duration 1.5s`, the second run on each cluster, idle:

| Saves a second | One site | Six sites |
|---|---|---|
| Before | 1,831, 1,995, 1,910 | 1,602, 2,103, 2,000 |
| The changes that were kept | 1,908, 2,010, 1,861 | not run |
| And sends outside the lock (`0a9ccae`, reverted) | 2,023, 1,994, 1,939 | not run |
| And a second writer goroutine (`da8b844`, reverted) | 2,011, 1,946, 1,912 | 2,072, 2,056, 2,045 |

The guess was wrong. The next suspect is the tail of the syncs, which all three replicas share on one disk. It
was not isolated. The first run on a cluster was about 13% slower, probably because the log still prewrites segments.

## Counting again

All figures of this section are from tmpfs at a load average of 80 to 300, so only counts and ratios mean anything.
`roamfs bench tools own-tree` repeats the workload of 3,000 files of 4 KiB.

| For each file | Log entries | FUSE requests |
|---|---|---|
| `tar x`, up to 64 KiB | 1 | 13: 3 LOOKUP, 3 SETATTR, 2 GETATTR, and about one each of CREATE, WRITE, GETXATTR, FLUSH and RELEASE |
| `tar x`, larger | **4**, and one put | not counted |
| `chmod -R` | 1 | 2.5 |
| `rm -r` | 1 | 5, of which an ESTALE and its retry are 2 |
| A save | 2 | not counted |

Each directory costs `tar x` seven more serial entries: three for `mkdir`, one for the write lease and three for its attributes.

I expected more entries for small files. The excess was in large ones, whose times, owner and mode did not travel with the
buffered create. The first change of attributes now stores the extents, and the create carries their slices.
300 files of 100 kB in 30 directories took 2.2, 2.3 and 2.4 s, against 4.1, 3.2 and 3.6 s before. That includes the next change.

### Followers apply in batches

Each append told a follower that the previous entry was committed. That woke its shard's goroutine, committed a Pebble batch, and rewrote
the directory's rows. A follower now ignores that news until the next heartbeat, or until 64 entries wait.
CPU time of the three nodes together, in µs for each file, two alternating runs:

| | `tar x` | `chmod -R` | `rm -r` | Save |
|---|---|---|---|---|
| Before | 2,884, 2,528 | 1,548, 1,721 | 2,116, 1,979 | 5,473, 5,336 |
| After | 2,546, 2,400 | 1,459, 1,408 | 1,839, 1,739 | 4,150, 4,312 |

Followers apply off the critical path, and the wall times did not change beyond the noise.

### What remains

In a profile of saves, the Go scheduler had 18% of the nodes' time, the runtime's monitor thread 13%, socket writes 10% and Pebble's
point reads 10%. The mount spent 26% on receiving FUSE requests, 15% in the scheduler, 13% in the monitor thread and 22% in its handlers.

Not built: timeouts for the names of subdirectories in a directory that the mount itself changes. They would save `tar x` two lookups
for each file, but the first recall of that directory would then need the kernel's lock on it.

## The roofline, measured
`bench tools own-tree` now runs a model after each program: six threads that block on pipes, of which three sync one block. On a VM of 8 cores it took 0.5 to 1.1 ms
per commit, and up to 5.5 ms while the host was busy. `chmod -R` and `rm -r` took 2.3 to 2.7 times that, and `tar x` 3.1 to 4.9 times. The target of 1.25 is missed.

A trace of all system calls during one `chmod` of 1,550 µs, which the tracing lengthens:

| Step | µs |
|---|---|
| Two GETATTR requests for the directory | 150 |
| The mount, until its request is at the leader | 205 |
| The leader's checks, and two socket writes | 210 |
| The follower, until its `fdatasync` | 120 |
| `fdatasync` | 350 |
| The acknowledgement, the apply and the reply | 305 |
| The mount, until the application runs | 210 |

Seven `futex` calls of 12 to 21 µs lie on this path: each handover between goroutines wakes another thread, which finds nothing to do. The rest is code that runs
once per millisecond on a core that has slept. In the mount's profile of `tar x`, no handler but the commit has 5%.

| Change | FUSE requests per file | Seconds, before and after, six runs each |
|---|---|---|
| A directory gets attribute timeouts again once the thread that changed it has sent another request | `chmod -R`: 3 to 1 | 3.2 to 5.3, 3.2 to 4.8 |
| A thread that is removing a tree gets listings without timeouts, and so no ESTALE | `rm -r`: 5 to 4 | 4.4 to 5.7, 4.0 to 5.7 |
| The prefetcher merges changed candidates instead of sorting them all | | not measured |

Neither gain is beyond the noise of that VM. Not built: running the shard and the log's write on the connection's reader, which would remove most of those `futex` calls, about 9%;
and fewer than seven entries per directory for `tar x`, which are 7% of this tree's. The target needs about half of the time removed, and no step has that.

## Imports, against a disk with one `fsync` for each entry
The target is twice that disk's time, or 1.0 to 1.8 ms for each entry. `strace -T` of `tar x` for 1,350 files in 160 directories, on 5 cores of a shared machine, where the disk took 0.9 s:

| Calls | Median, ms | Sum, s |
|---|---|---|
| `close`, which is the file's one commit | 1.07 | 1.59 |
| `openat`, with the lookups and each directory's write lease | 0.45 | 0.87 |
| A file's writes, times, owner and mode, which are all buffered | 0.12 to 0.21 | 0.90 |
| `mkdir` | 2.00 | 0.31 |
| A directory's times, owner and mode | 1.03 to 1.17 | 0.53 |

The commits of the files alone use up 1.8 times the disk's time, so **the target is out of reach while each change is durable when it returns**. `rsync` sets the times and the mode of a closed file and then renames it, which are three more commits.

| Change | Effect | Kept |
|---|---|---|
| A write after `fchmod` stays in the buffered create. It had committed that, because the owner applies the attributes last, which would undo the write's time. The create now omits that time. | `rsync`: four commits for each file instead of five | yes |
| Files of `/proc` are opened without the runtime's poller, and read in one call | Credentials were 12% of the mount's CPU time. The gain was not measured. | yes |
| `mkdir` brings the new directory's write lease | One of a directory's seven commits, or 4% of the time above. Each `mkdir` of a mount that then dies would block its directory for 3 s. | not built |
| Buffer the attributes and renames of closed files under the directory's lease | `rsync` would need one commit for each file, but a call would return before its change is durable. | not built |

### Why `rsync` has 20x
Half of its distance from `tar x` is the denominator. The same copy to the disk took 0.95 s before `tar x` and 0.46 s before `rsync`; against the former, `rsync` has 10x. The rest is its calls.
A log of each FUSE request and each request at a shard, for 810 files in 310 directories, on tmpfs and 4 busy cores:

| | `tar x` | `cp -a` | `rsync -a` | `rsync -a` now |
|---|---|---|---|---|
| FUSE requests, about | 15,200 | 14,500 | 26,300 | not counted |
| Serial log entries of files: creates and contents | 810 | 810 | 1,324 | 810 |
| Their attributes and renames | 0 | 0 | 2,944 | 2,430 |
| Of directories: `mkdir`, write lease, attributes | 598, 284, 932 | 605, 284, 1,243 | 602, 143, 916 | 602, 284, 916 |
| Serial log entries for each `fsync` of the disk's copy | 2.3 | 2.6 | 5.3 | 4.5 |

An entry took 0.3 to 0.6 ms at the shard and 0.6 to 1.0 ms at the caller, without any disk. No request crossed the WAN or waited for a recall.
So even commits that cost no more than one `fsync` would **miss** the target of 2x with all three programs: without the write leases they would have 2.1, 2.4 and 4.2.

| Change | Effect | Kept |
|---|---|---|
| The first create in a directory takes its write lease for a minute after the mount's `mkdir`, instead of a second. `rsync` makes directories far ahead, so 514 of its files had an unbuffered create and `fchmod`. | 15% fewer serial entries for `rsync` | yes |
| A lease answers `cp`'s removal of a default ACL that does not exist | 311 entries, or 11% of `cp`'s. No lease covers the freeze of a tree, so the call would succeed in a replaced tree, where it must give `EROFS`. | no |
| A `chown` or `chmod` that changes nothing needs no entry | Not built. Each must still advance the change time. | no |
