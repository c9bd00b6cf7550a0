# The CPU time of a small save

## Problem

A save of 4 KiB (create, write, fsync, close, rename) took 1.8 ms of CPU time at the three nodes together, and 1.2 ms at the mount.
The targets are a third of each, 0.6 and 0.4 ms, under concurrent load. **Both are missed.**

    roamfs bench save-cost

All figures are from a VM of 8 cores that ran only the three nodes, the mount and the threads. Its host was busy: one program needed 1.7 to 3.0 ms
at the nodes within a few minutes, and three alternating runs could not show a change of 10%. So the clusters of all variants stayed up, and got bursts
of `shotbench save -size 4096` of 1.5 s in random order. A cell is the median ratio of 6 to 16 rounds. Two sets of one variant still differ by up to 0.1.

## Where the time goes

From `perf` with 16 threads. That run had 1,650 saves a second, each with two log entries.

| Nodes, 2.2 ms | Share | Calls for each save | Each |
|---|---|---|---|
| Go's scheduler and monitor thread | 16% | 11 `futex`, 10 `epoll_pwait` | |
| `state.Apply`, three times | 15% | | |
| Sockets and TLS; the cipher has 2% | 14% | 7.7 writes, 11 reads | 21 and 7 µs |
| The log's write and sync | 12% | 2.2 | 120 µs |
| Raft, and decoding | 11% | | |
| The leader's checks and reply | 10% | | |
| Pebble's memory table | 8% | | |
| Pebble's flush | 7% | | |

| Mount, 0.8 ms | Share | Calls for each save | Each |
|---|---|---|---|
| Handlers, with their socket writes | 31% | | |
| FUSE replies; three quarters is waking the caller's core | 23% | 12 | 15 µs |
| Go's scheduler | 16% | | |
| Reading and polling the device | 12% | 12 requests | 3 µs |
| The nodes' replies | 9% | 2 | |

The twelve requests are CREATE, WRITE, FSYNC, FLUSH, RELEASE, RENAME, three LOOKUP and three GETATTR. The kernel asks for the directory's permissions after each
change of it. A created inode and its name get no timeout, because the kernel applies that reply even if it raced with an invalidation.

## Roofline

- **Nodes.** If all 16 threads shared each round of replication, a round would be 3 syncs, 15 writes and 15 reads: 0.8 ms, or 0.1 ms for each save.
  The same calls now take 0.5 ms, and the wake-ups between them 0.35 ms. But the state machine, the leader and Pebble have 40%, or 0.9 ms, which no batching of I/O removes.
  The target needs both full batches and half of that work.
- **Mount.** The system calls of twelve requests and two mutations are 0.27 ms. That leaves 0.13 ms for handlers and decoding that take about 0.25 ms, and nothing for the scheduler.

With one thread the same save costs the nodes 4 to 7 ms: nothing is shared, and each step wakes a sleeping core.

## Each change by itself

| Change | Node CPU: 1 thread | 16 | 64 | Saves a second, 16 threads | Kept |
|---|---|---|---|---|---|
| Followers apply in batches ([commit-latency.md](commit-latency.md)), as ratios to `b8319d9` with and without it | 0.84, 1.02 | 0.82, 1.01 | | 1.13, 1.00 | earlier |
| Reads above a table's highest key skip Pebble, and an unread batch has no index (`89fdaa3`) | | 0.90 | | 1.08 | yes |
| Log envelopes wait for the write in flight | 0.98 | 0.91, 1.03 | 1.04 | 1.05, 0.94 | no |
| The log with `O_DIRECT` and `O_DSYNC` | 0.84 | 0.97, 0.99 | 1.01 | 1.02, 0.99 | no |
| The second follower gets its entries after 10 ms | 0.76 | 0.93 | 0.96 | 0.99 | no |
| Those three together | 0.67 | 0.82 | 0.91 | 1.06 | no |
| `GOGC=400` | | 1.10 | | 0.93 | no |

Point reads that found nothing were 6% of the profile. IDs ascend, so most rows that a create asks for sort after all others of their table. The kept change is
probably worth about that, not the 10% of its one set.

The late follower would make each commit depend on one follower, and so expose every slow node. `O_DIRECT` gains little under load, and recovery would then read through
a page cache that the writes bypass.

| Change at the mount | Mount CPU: 4 threads | 16 | Cost |
|---|---|---|---|
| No polling | 0.84 | 1.01 | 10% fewer saves of 4 threads |
| Polling ends after a handler has blocked for 50 µs | 0.93 | 1.02 | 4% fewer saves of 4 threads |
| Eight readers, as on 32 cores | 1.09 | 1.08 | |
| That, and all but two poll for only 15 µs | 0.98 | 0.97 | 6% fewer cached reads than with eight |

None is kept. `82e4335` has the prototypes, except that of the blocked handler.

## Wrong guesses

These are from three plain runs each, against 2.3, 3.0 and 2.3 ms.

- **Larger batches by pacing.** A log write at most every 1.2 ms left two thirds of the syncs for each save, but took 2.4, 2.5 and 2.1 ms, and made saves slower. The threads wait for
  their own entries, so a longer cycle hardly collects more of them.
- **The scheduler.** With `GOMAXPROCS=1`, a node wakes no second core for a goroutine, but took 2.5, 1.9 and 1.7 ms, with about a fifth fewer saves. One event loop for each node would not reach the target either.
- **The disk.** One run on tmpfs took 1.75 ms.

## Result

Ratios to `b8319d9` in two sets, at `9104ad2` and `7195c89`:

| Threads | Node CPU | Mount CPU | Median latency |
|---|---|---|---|
| 1 | 0.94, 0.84 | 1.49, 1.21 | 1.10, 0.97 |
| 16 | 0.85, 0.82 | 1.15, 1.12 | 0.95, 0.87 |
| 64 | 0.86 | 1.11 | 0.95 |

The mount has become more expensive since that release. In one profile of each on a busy machine of 32 cores, with 8 threads, its handlers took 0.37 ms per save in both,
and waiting for requests 0.68 ms against 0.35. That is the longer polling of [warm-loads.md](warm-loads.md), although 50 µs instead of 250 did not undo the difference on 8 cores.
No single item is left above a sixth of the nodes' time. The next large step is one log entry for a save instead of two.
