# Client reads

Figures are from commit d40755c, with the nodes in the test process. Other jobs kept the 32-thread
machine at a load average of 75 to 155, so only ratios within one run mean anything.

## Cache hits

Each shard has its own lease cache and mutex, and the tables of open files and of usage have 64 stripes.
The workload is 70% open, read and close of a 4 KiB file and 30% failed lookups, with Zipf popularity.

| Level | Threads | Operations a second | Allocations |
|---|---|---|---|
| Inodes, as a mount calls (`BenchmarkHotFiles`, 3 runs) | 1 | 509,000 to 598,000 | 1 |
| Inodes | 16 | 878,000 to 955,000 | 1 |
| Paths of five components (`BenchmarkClient/hot`, 2 runs, two commits earlier) | 16 | 154,000 and 187,000 | 2 |

A path costs two cache reads per component. In the profile of the path run, `clock.Now`, which is a
system call, took 38% of the workers' CPU time. Nearly all lock contention was on shard mutexes, which all
paths share for their upper directories. A lock-free front cache and one clock reading per path were
considered and not built, because a mount leaves path walks to the kernel.

## Read-ahead

The window is twice the bytes that were read sequentially, which bounds the waste on a file of which only
a header or a few tiles are read. Up to 8 MiB of it goes into memory. For an extent of another site, up to
64 MiB goes into the site cache. The memory part has demand priority, because a read joins its fetch.

Reading 512 MiB in 1 MiB calls at the owner's site, in MB/s, three alternating rounds:

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| With read-ahead | 880 | 1,114 | 963 |
| `windowFactor` 0 | 434 | 383 | 318 |

## Subtree operations

One run, at 150 ms and 1 Gbit/s, on 100,000 files of 9 bytes: 100 directories of 500 and one of 50,000.
The walk has 256 concurrent tasks and 1,024 fragments per request.

| Operation | Time |
|---|---|
| Locate the tree from the other site | 2.0 s |
| Prefetch | 2.8 s |
| Move and wait | 22.5 s |
| Hold at the owner's site | 19.2 s |

A hold is one mutation per fragment. Neither it nor the move was profiled.
