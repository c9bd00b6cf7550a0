# Repairing stale pointers after a heal

## Problem
A site comes back from a partition with 200,000 stale pointers, and its clients have been retrying.
Following pointer chains costs a round trip per move, and repairing pointers on use costs a message each.

## Design
A request is forwarded once and then sent to every peer, so it takes at most three extra one-way hops.
Each shard logs its arrivals. A heartbeat reply carries the end of that log, and a peer that is behind
pulls 8,192 moves per message. No other design was built.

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

## The target that is missed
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
it can have overtaken a grant. `docs/benchmarks.md` has the current figure.

Giving the unrelated clients their own sockets did not help. Not tried: an in-memory filter of the owned
fragments, and serving the extra files of a demand read at prefetch priority.
