# The read path through the mount

Unless stated, figures are from an otherwise idle virtual machine with 32 AMD EPYC cores and Linux 7.3,
with two simulated sites. Each variant had a new mount, variants alternated, and every run is listed.

The page cache was the default when these were measured, so all figures are those of `--cached-reads`
unless they say "direct". It is now off by default ([kernel-cache.md](kernel-cache.md)).

## `hot`

An operation costs 0.7 OPEN, for which the caller sleeps, and 0.7 RELEASE. The limit is the kernel's one
request queue and the wake-up of the callers: a prototype that does nothing else reached 282,000 to 316,000.

Experiments of 1.5 s, in thousands of operations/s. All but the first row have the second row's change.
The two halves ran in different rounds, and the host took CPU time from the first two runs of the second.

| Variant | Runs |
|---|---|
| before | 245, 221, 207 |
| a backlog wakes no worker while 8 are awake | 236, 222, 213 |
| **a cloned descriptor per worker** | 252, 245, 273 |
| only one worker polls at a time | 212, 230, 242 |
| `read` without Go's scheduler hooks | 221, 241, 243 |
| 4 readers | 171, 165, 187 |
| 6 readers | 199, 187, 234 |
| 12 readers | 195, 182, 246 |
| no `sched_yield` | 189, 192, 242 |
| polling for 500 µs | 188, 212, 249 |
| clones, one poller and no hooks | 192, 250, 294 |

Only the clones gain clearly: workers shared the lock of one processing queue and the reference count of
one file. They were kept, with the second row, and OPEN now takes the inode's lock once instead of three
times, which was not measured alone. Runs of 2.5 s:

| | Runs |
|---|---|
| before | 217, 223, 239, 231, 262, 260 |
| after | 272, 279, 267, 282, 303, 299 |

The no-OPEN mode stays rejected ([fuse-request-loop.md](fuse-request-loop.md)).

With direct handles an operation also costs 0.7 READ. In a profile, 36% of the mount's time is the wake-up
of the caller, and 19% is its own code. More readers did not help (thousands of operations/s, load average 25):

| Readers | Runs |
|---|---|
| 8 | 151, 168, 132, 152 |
| 12 | 149, 146, 146, 129 |
| 16 | 141, 134, 157, 137 |

## Local cold `read`

It takes 0.61 to 0.73 s for 662 MB, before and after. It was not profiled.

## `stream --read`

One thread reads 1 GiB and verifies it. **2,124 MiB/s is not reached, and neither is 80% of the limit of FUSE.**

| Limit | MiB/s |
|---|---|
| the same workload with every page already in the page cache | 1,969, 2,531, 2,577 |
| cold page cache, backend in memory, no verification (`BenchmarkStream`) | 1,436, 1,462, 1,478 |
| the same with 2 MiB of kernel read-ahead | 1,748, 1,996, 2,018 |
| direct handle, backend in memory, no verification | 2,655, 2,674, 2,860 |

The reading thread allocates and inserts the pages, copies them and verifies them. In a profile on a loaded
machine, these took about 52%, 16% and 30% of its time.

| Variant | MiB/s |
|---|---|
| before | 296 (the first run on that machine), 836, 855 |
| four connections per node (the default) | 775, 830, 843; later 342, 868, 911 |
| and a 32 MiB window in the mount instead of 8 | 821, 872, 852 |
| direct handles | 963, 1,005, 1,013 |
| default with `--read-ahead-kib` 512 | 755, 1,153, 1,160 |
| 1024 | 1,076, 1,198, 1,155 |
| 2048 | 1,161, 1,379, 1,180 |
| 2048, one connection per node | 991, 994, 969 |
| 2048, 32 MiB window | 1,403, 1,286, 1,239 |
| 8192, 32 MiB window | 1,300, 1,426, 1,366 |

It was wrong to expect the connection to be the limit at default settings: four of them gain only with
more kernel read-ahead. That stays off, because it needs root, each page fault of a mapping reads as much,
and at 1024 `bench shapes heads --scale 0.3` moved 135 to 138 MB over the WAN instead of 101 to 104, for 19.3 read.
[direct-reads.md](direct-reads.md) has the later work on direct reads.

Filling the page cache ahead of the reader with `NOTIFY_STORE` on several threads could approach the first
limit, and was not built. A store waits uninterruptibly for a page whose READ is unanswered, so a mount that
is killed during a stream would often not exit, and its readers would hang.

## Walks

The tree has 555 directories and 20,000 files of 128 B to 16 KiB.

At 150 ms, `ls -lR` took 136 s (one run, on a loaded machine), although `find` needs few round trips: the
listings that the owner pushes carry only a few inodes, so each directory cost further misses. The
prefetcher now fetches a subtree's inodes once files in two of its branches were looked up and not opened.

| Step, each on top of the previous | `ls -lR` at 150 ms |
|---|---|
| fetch inodes, by the rule for whole directories | 8% done after 20 s, loaded machine |
| the site answers a lookup without the file's content, which a miss had always demanded | 54% done after 20 s, loaded machine |
| two branches suffice | 3.97, 3.30, 3.51 s |

The first two runs began 4 s after a restart of the cluster, and prefetching worked for only about half of
the directories. It worked in a run that began after 6 s. The planner did not repeat a failed listing,
which may have been the cause; it now tries four times.

At the owner's site, a directory's first miss brought the content of its files. It now does so only if the
mount has read content in the last second:

| Seconds | With content | Without |
|---|---|---|
| cold `find` | 1.22, 1.20, 1.39 | 0.90, 0.91, 0.83 |
| cold `ls -lR` | 2.02, 2.07, 2.21 | 1.81, 1.63, 1.73 |
| `ls -lR` again | 1.33, 1.23, 1.29 | 1.25, 1.17, 1.26 |
| cold `read` of a shot | 0.71, 0.65, 0.65 | 0.73, 0.70, 0.61 |

`ls -l` sends one GETXATTR per file, which the kernel never caches. That was 62% of its time in system
calls when warm. A cold walk waited for each directory in turn, until [direct-reads.md](direct-reads.md).
