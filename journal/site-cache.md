# The site cache

## Problem

The first cache had one sparse file per extent, and its index in memory. A start emptied it, and it held at most 524,288
extents: 52 GB at 100 KB each. Listings and inline content were only in the memory of a shard's leader, so each election sent
them over the WAN again. Eviction was plain LRU, and a fetch looked for space only after it had crossed the link. Read-ahead
therefore evicted itself: reading 120 files of 5 MiB through a cache of 100 MiB moved 1.78 times their size.

All figures are single runs on a 32-core VM that other builds kept at a load average of 150 to 250, with 150 ms and 1 Gbit/s.
The byte counts are reliable; the times are upper bounds.

## Layout

| Option | Judgement |
|---|---|
| Put cached blocks into the replica store | Not built. Each cache hit would take the mutex of the saves' index, each eviction would pay its fsyncs, and a damaged cache could not be discarded alone. |
| Evict whole segments, and copy the reused blocks forward | Not built. It rewrites the hottest data, and a small cache has too few segments to order. |
| Own segments and own Pebble index, with a hole per evicted chunk | Kept. |

A chunk reserves a whole aligned MiB of its extent in a sparse segment, so a read is one index lookup and one `pread`.
Segments are never fsynced, because the writer's checksum covers the extent ID and the block index: whatever a crash leaves
fails verification and is a miss. Only the index is synced, within 50 ms of a fill.

    go test -run '^$' -bench 'Fill|Open' ./internal/server/extent/cache

| Case | Result |
|---|---|
| Extents of 100 KB into a full cache of 16 MiB, and of 1 GiB | 343 and 358 MB/s |
| Close, open and one lookup with 10,000 rows | 50 ms |
| The same with 10 million rows (1 TB), just after they were written | 1.3 s, an index of 471 MiB, and a process of at most 58 MiB |

The last case has rows but no segment files; a terabyte of data was not written.

## Eviction

The victim is the oldest first entry of the queues that a request may evict from. The demoted replicas stay in the store, and
their two queues take part in that comparison. Copying a demoted replica into the cache at its first read would have spared the
store a second queue, but the copy evicts the unread rest of the same shot.

- "A guess never evicts used data" cannot be the whole rule: a persistent cache is always full, so it would refuse every guess for ever. Guesses have a share of 12% instead.
- Reuse is a second read of one block, not of one chunk. The small reads of one scan would otherwise count.
- An evicted chunk leaves a ghost row. Without it, a loop over more than the quarter beside the reused data would never get a hit, and never replace that data.
- A read first evicted fresh guesses only as a last resort. A test showed that guesses which had filled an empty cache then left one slot for all reads.

| Sequential read of 600 MiB | WAN bytes per byte | Time |
|---|---|---|
| b8319d9, cache of 100 MiB | 1.78 | 40 s |
| A warm without space is refused at once | 1.01 | 38 s |
| It waits while a reader frees space (kept) | 1.01 | 7.9 s |
| The last two with a cache of 20 MiB | 1.01, 1.02 | 46 s, 17 s |

Refusal alone had been expected to suffice. But a refused request completes at once, so the prefetcher ran through all files,
and the reader then paid two round trips for each.

## Listings and inline content

The leader sends each leased listing and inline content to all nodes of its shard, in the background. One cache node per fragment
would take a third of the space, but a node's death would lose a third of them exactly when its shards need them.
A later leader reads them from its own disk before it asks the owner, and sends their data versions.

An owner that omits a listing also pushes nothing below it, so a restored path would have cost a round trip per
directory, more than a cold one. The site therefore walks its own saved listings as the owner would, and revalidates them together.

A restored version must also match in size and modification time, because an owner that was restored from a backup uses its data versions again.
A read waits for the disk for at most 100 ms, and then asks the owner for the data.

| `prefetch --files-from --wait` | Cold | After SIGKILL of all three nodes, on another mount |
|---|---|---|
| 5,000 files of 2 KB in 500 directories | 11.3 MB, 3.2 s | 0.8 MB, 1.0 s, with one open before it |
| 5,000 files of 100 KB in 100 directories | 502 MB, 6.4 s | 0.5 MB, 1.9 s |

Cached extents stay on one node. While it is down, its third of them crosses the link again.
