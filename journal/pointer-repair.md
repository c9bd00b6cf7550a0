# Repairing stale pointers after a heal

## Problem
A site comes back from a partition with 200,000 stale pointers, and its clients have been retrying.
Following pointer chains costs a round trip per move, and repairing pointers on use costs a message each.

## Design
A request is forwarded once and then sent to every peer, so it takes at most three extra one-way hops.
Each shard logs its arrivals. A heartbeat reply carries the end of that log, and a peer that is behind
pulls 4,096 moves per message (8,192 until change 7). No other design was built.

## Measurements
`roamfs bench pointer-storm`: five sites, 201,003 stale stored pointers (half by one move, a quarter by
two, a quarter by three), 2,000 cold reads a second of those files at tokyo, and 1,000 unrelated
operations a second at tokyo and at london. The 32 cores were shared with other work, so each row is one
noisy run. No run had an ENOENT, a wrong byte, a stale pointer left, or a request with more than two
extra one-way hops.

| Code | Load average | Repair | Messages | Unrelated p99 at tokyo, before and after the heal | At london |
|---|---|---|---|---|---|
| f18d022, with 1 to 3 | 48 | 2.5 s | 968 | 15 ms, 237 ms | 8 ms, 25 ms |
| 4c84dd4, which also pushes listings | 164 | 25 s | 37,515 | 115 ms, 3,702 ms | 32 ms, 438 ms |
| 39826cd, with 4 | 109 | 2.5 s | 854 | 22 ms, 532 ms | 10 ms, 43 ms |
| a874750, with 5, while profiled | 58 | 2.7 s | 948 | 27 ms, 301 ms | 9 ms, 43 ms |
| 22a2770, with 6 | 88 | 3.0 s | 228 | 19 ms, 450 ms | 10 ms, 46 ms |

## Changes
1. **Path pins answer for three round trips after the heal.** Every path at tokyo starts at the root,
   which vancouver owns. When the link came back, all local work waited a round trip for its lease.
   The cost is that a pinned directory's times and counts can be stale for that much longer.
2. **A suspect peer gets a heartbeat every 100 ms** instead of every 500 ms.
3. **A log entry repairs 128 pointers**, not 8,192. With 4,000 pointers, 1 to 3 together took the p99
   after the heal from 246 ms to 45 ms, and the repair from 1.24 s to 0.97 s.
4. **A shard serves one prefetch message per round**, after its other reads. A few scattered reads make
   the prefetcher fetch the whole tree: with 5 reads a second, london's p99 had risen from 21 to 243 ms.
5. **A lookup after the heal does not search all shards for a pinned name**, and those searches left the
   heartbeats' queue. The first version of 1 did, for each waiting lookup. That is the likely cause of
   the second row: late heartbeats make peers suspect, and then every request goes to every peer. The
   collapse was seen once, and the machine was not that loaded again.
6. **Hints take a whole pull at once**, and only the newest move of a fragment is stored. Forwarded
   requests fell from 454 to 12.

## The p99 target, first attempt
The p99 of unrelated traffic should stay within 2x. Without the second row, it is 11x to 24x at tokyo and
3x to 5x at london.
At tokyo it is above 100 ms from 0.8 s to 2.2 s after the heal, while the median stays under 2 ms.

The first guess was the repair's log entries. But london stores no pointers, and in a profile of tokyo
(a874750, 20 s of CPU in 4 s) the repair had 32%, and serving and accepting the cold reads about 30%.
Point reads of the database were 43% of the total. Each directory's first read brings 200 files, and
for each of them the shard asks the database up to four times whether it owns the file or has a pointer.
All the reads that were refused arrive in the same second, on the goroutine that also serves the
unrelated requests.

Those reads are now skipped: a reply carries the end of the owner's outbox, and only a transfer beyond
it can have overtaken a grant. That left 4.4x on an idle machine.

Giving the unrelated clients their own sockets did not help.

## The p99 target, second attempt
A timeline in 200 ms intervals put the slow operations 1.0 to 2.4 s after the heal, at both sites. In
profiles of the 4 s after the heal at 338eae9, tokyo used 18.9 s of CPU: 6.6 s for point reads, 5.2 s of
them for pointers, which the leader and each of three replicas read once. London used 6.1 s, 2.6 s of them
to load the extra files of directory reads.

7. **One iterator reads the rows of many fragments** (`kv.Reader.GetMany`). In a microbenchmark, adjacent
   keys took 0.35 µs instead of 2.5 µs, every 16th key 1.3 instead of 1.9, and scattered keys 1.6 instead
   of 4.2. Pointer reads fell from 5.2 to 1.0 s and london's extra files from 2.6 to 0.65 s.
8. **The repair is paced**: one log entry per 12 ms for all peers together, and pauses while a pull is
   listed and learnt. The repair takes 2.9 s instead of 1.9 s. Hints arrive later too, so about 850
   requests are forwarded once instead of 50, and the messages rose from 310 to 1,300.
9. **Bulk messages are served one per round.** Directory reads of peers, replies with 32 or more grants,
   and `Push` had been in queues from which a round takes 128.
10. **A node throttles prefetching**, and drops the repetitions of a `Warm` that is still queued.

The guess that 7 to 9 would suffice was wrong. A log of the rounds above 8 ms showed single prefetch
messages, and rounds without any message, taking 10 to 30 ms on all shards of a node at once. The two
readers' prefetchers fetched all 200,000 files in about a second, which saturated the node's 8 threads and
its collector. Ordering within a shard cannot help against that.

Each row is one run on an otherwise idle machine, beside three idle clusters of the other variants. All have 7
to 9.

| Variant | p99 ratio at tokyo | At london |
|---|---|---|
| No throttle | 3.8 | 3.0 |
| No throttle, `GOGC=400` | 2.6 | 2.9 |
| No throttle, `GOMAXPROCS=16` instead of 8 | 2.3 | 1.8 |
| Each shard prefetches an eighth of the time | 1.35 | 2.05 |
| Half a core per node | 7.5 | 4.4 |
| Half a core, less the time of bulk demand messages | 3.9 | 2.9 |
| A quarter of a core | 1.34 | 1.78 |
| A quarter of a core, less the time of bulk demand messages (chosen) | 1.13 | 1.51 |

The first run of each group of four is probably inflated by the writeback of the four setups. A limit
per shard was rejected because one large directory is in one shard, and would get an eighth of a core on
an idle node of any size. A shard still takes a prefetch message every 100 ms, so demand cannot starve it.

Three alternating runs on an idle machine, ea5fa6b against 7 to 10:

| | Tokyo | London | Repair | Messages |
|---|---|---|---|---|
| Before | 10.3x, 4.7x, 4.9x | 5.3x, 9.2x, 9.0x | 1.8 to 2.1 s | 237 to 335 |
| After | 1.14x, 1.12x, 0.98x | 1.37x, 1.58x, 1.37x | 2.8 to 2.9 s | 1,120 to 1,516 |

The throttle slows a scattered read. `roamfs bench shapes scatter` took 7.5 s (the first run on its VM) and
5.8 s before, and 7.8 s after; its target is 10 s. `flat` took 10.4 and 8.1 s before, and 8.4 s after.
ff7c42b therefore applied the throttle only within 250 ms of a proposal on the node. `scatter` then took
6.5 s, but two runs of the storm gave 1.51x and 1.52x, then 3.06x and 2.94x, so f5109de reverts it. Other
changes to the write path had landed in between, so those runs do not prove that it was the cause.

Not fixed: 0.2 to 0.4 s after the heal, tokyo's p99 is 16 to 36 ms. That is when all overlapping
connection attempts of the gateways reach their TLS handshakes, which is the likely cause.

## A regression, and its causes
At 25e8103 the repair took 10.5 to 13 s on 8 cores, against 4.6 and 5.1 s at b8319d9 on the same VMs, and tokyo's p99 rose to 4.3 s. I had expected health
demotions to be the cause. They aborted runs, but a run without any was as slow. Profiles and counts of each shard's messages showed these:

11. **Cache records.** Each fetched file was saved on three nodes, each time with a page of its own, a write and two index updates: 11% of the machine, besides
    page faults. A record of up to 2 KiB is now part of its row, and one update stores a batch. That alone gained nothing, because Pebble's flushes and
    lookups took the place of the writes. They are therefore also paced, to 1,024 a second from each node to each other one.
12. **Loads of guessed directories** had the priority of a read, escaped the throttle, and brought up to 64 directories with their files. They now bring four.
13. **One commit per 128 pointers** made the repair as slow as the log. An entry now grows with the commit time, up to 1,024 pointers.
14. **Hints waited for the storing** of the previous pull. Requests followed stale pointers for seconds, and their repetitions went to every peer.
    The whole log is now learnt first.
15. **Storing starts 600 ms later**, and a replica yields between entries. After 14, the applies coincided with the reads that had waited for the heal.

| With | Repair on 8 cores (s) | Messages | p99 ratio at tokyo on 32 cores |
|---|---|---|---|
| b8319d9 | 4.6, 5.1 | 2,274, 2,044 | 1.51 (8.0 to 12.1 ms) |
| None | 13.1 | 4,937 | 4.85 |
| 11 without pacing, and 12 | 14.6, 11.3, 10.9 | 11,558, 4,605, 8,318 | |
| 11 and 12 | 8.7, 5.3 | 11,254, 1,215 | |
| 11 to 13 | 5.3, 4.1 | 1,341, 1,104 | |
| 11 to 14 | 3.5, 4.0, 3.6, 3.9 | 587 to 1,073 | 3.59, 5.90, 2.16, 2.91 |
| The same without guesses; without records; without both and pushes | | | 1.35; 1.66; 1.17 |
| 11 to 15 | | | 2.80, 1.42, 1.96; with `GOGC=400` 1.64 |
| The same, and a throttled shard prefetches every 200 ms instead of 100 (3fcbd97) | | | 8.28, 1.31, 3.44 |
| b8319d9, alternating with that | | | 0.86, 2.59, 1.17 |
| 3fcbd97 with 6 ms between the steps of a pull, and a throttle that remembers 2 s (not kept) | | | 3.06, 4.90, 8.57, 2.40, 0.82 |

Cold reads of an idle site do not pay for 12. With and without it, in three alternating runs on 32 cores, `bench shapes scatter` took 4.1 to 4.3 and 3.8 to 5.4 s,
and `tenth` 2.1 to 2.2 and 2.2 to 2.4 s.

The target on 32 cores is still missed in about half of the runs. The slow operations come 1.0 to 1.5 s after the heal, when some 600 directories arrive with their files, and
guesses add to them until about 4 s. The host withheld the processors for 86 s in the run with 8.28, and for 34 to 125 s in each run of the last row, which therefore shows nothing.
The p99 before the heal varies from 4.4 to 12 ms. On 8 cores the machine is saturated for 4 s, and the p99 misses its target in all versions.
