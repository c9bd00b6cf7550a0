# Warm loads

## Problem

A second load of a scene on the same mount took 4.4 to 8 times as long as on a local disk, and a second start of Python about twice as long.

All figures are from Linux 7.3 on a 32-core virtual machine at load averages of 90 to 290, which never had an idle core for long. The local
disk's own times varied by 2x, so no ratio here says what an idle machine gives. Trust the request counts.

    tools/scenebench/run.py roofline sealed --program roamfs --environment ENVIRONMENT
    go test ./internal/mount/fusedev -run NONE -bench SequentialRequests
    perf record -e fuse:fuse_request_send COMMAND    # the requests

## Requests

| Warm case | LOOKUP | READ | GETATTR | OPEN | Others |
|---|---|---|---|---|---|
| Scene of 1,209 files | 33,777 | 29,343 | 3,050 | 1,563 | RELEASE |
| Scene of 551 files, versions and textures sealed | 556 | 407 | 384 | 697 | RELEASE |
| Import | 494 | 1,632 | 203 | 295 | RELEASE, 170 IOCTL, 144 for listings |
| Import, sealed | 2 | 50 | 3 | 295 | RELEASE, 170 IOCTL, 72 to open and close directories |

None of the large groups of an ordinary tree can be removed exactly:

| Requests | Cause | What would remove them, and why it is not built |
|---|---|---|
| Failed LOOKUP | OpenUSD tries 100 tile names for each texture, and a name's timeout ends with the lease. | See below. |
| Small READ | Direct handles | The page cache, in which a stalled `read` can return zeros ([kernel-cache.md](kernel-cache.md)). |
| READ of mapped pages | Each `mmap` of a direct handle drops all pages. | A cached handle for files that were mapped before. An OPEN does not say whether `read` will follow, and the loader does read. |
| GETATTR after a READ | The kernel invalidates the access time after each read. | Only a read-only mount. |
| IOCTL | Python calls `isatty` on each file, and the kernel does not remember `ENOSYS`. | Nothing |

**Names without timeouts.** Each walk checks its directory's attributes first, so their timeout could guard all names below, and a name would need
none of its own. A recall would then have to expire each name, under the directory's lock, while it withholds those attributes. But `may_create`
asks for them with that lock held. Today the names' timeouts end that wait within 3 s. Without them only an `ESTALE` for every waiting caller would (a [probe](directory-lock-deadlock.md) has since ended it).
It would also do nothing for the first load on a mount, which is the one that a handover waits for.

## Sealed trees

The kernel gets their attributes, names, missing names, listings and pages without a timeout, and their handles use the page cache. OPEN remains,
because only a whole mount can do without it. What else remains of the scene are the shot's own files, the `latest` links and the directories above the versions.

| Seconds, alternating | Local disk | Sealed |
|---|---|---|
| Import | 0.64, 0.60, 0.65 | 0.60, 0.80, 0.72 |
| Scene at scale 0.5 | 2.04, 1.94, 0.94 | 2.06, 1.86, 1.27 |

The first import from a tree of 2.1 GB took 18.9 s and 741 MB, where the whole tree takes the link 17.0 s. With that tree cut down to 850 MB it
took 14.5 s against 6.8 s. The link is two thirds idle in both.

It was wrong to expect a dentry with a timeout of 0 to go at its last use. It stays, and keeps the inodes above it, so an unsealed tree was never
freed. The mount therefore drops the names below a root that has lost its own, missing names too.

## The time of a request

In a profile of the mount, the handlers take 10 to 12%, spread over many functions, and system calls 65 to 73%, mostly to switch and wake threads.
`minimalfs` has the same request loop and no records:

| Seconds, alternating | Local disk | `minimalfs` | roamfs |
|---|---|---|---|
| Scene at scale 0.2 | 1.23, 0.91, 0.76 | 1.50, 1.43, 1.34 | 1.79, 1.53, 1.83 |
| Import | 0.64, 0.61, 0.93 | 1.34, 0.83, 0.83 | 1.49, 1.35, 0.99 |

Each variant of the loop was tried in `minimalfs`, with one thread that calls `stat` on missing names. Cells are median µs of four runs.

| Variant | 3 µs between calls | 100 µs between calls | Kept |
|---|---|---|---|
| Poll for 50 µs | 28, 25, 41, 27 | 76, 41, 31, 30 | |
| The same without `sched_yield` | 17, 14, 35, 27 | 76, 69, 70, 71 | no |
| The second reader sleeps on a timer, so that no request wakes it | 29, 29, 31, 29 | 81, 29, 30, 27 | no |
| That, and poll for 200 µs | 32, 31, 34, 34 | 36, 34, 29, 31 | the polling |
| No polling | 17, 17, 16, 59 | 76, 17, 20, 24 | no |

The runs fall into three groups: about 15 µs when the scheduler happened to put both threads on one core, 30 µs with one wake-up of another core, and 70 µs
with two. Longer polling removes the second wake-up. With 250 µs the texture phase of the scene took a median of 0.39 and 0.34 s against 0.43 s
(7 runs), and the import did not change. A reader polls that long only while its average wait is short, so that a light load costs no more CPU.

**Serving a lone caller on its own core** (`0ac2645`, removed in `4e7d8de`) forces the first group. The worker pins itself there and replies under `SCHED_IDLE`, the only
policy beside which the kernel wakes the caller in place. It gave 16, 18, 17, 16 µs against 26, 24, 28, 26, but means of 28 to 35 against 31 to 38, and no gain in 43 further runs.
An idle machine, where a request takes 45 µs, should gain most, and was not available: `BenchmarkSequentialRequests` compares both at that commit. It needs root and two of the
runtime's private functions, and any other thread on that core can starve a reply, so it is not kept on a guess.

## On an idle machine

An idle VM of 8 cores, whose host is not idle: the same run varies by up to 2x over minutes. A C server that answers `statfs` at once gives the floors,
in µs per call with 30 µs between calls.

| Server | µs |
|---|---|
| Sleeps in `read` | 80 to 88 |
| Polls on another core | 16 to 30 |
| Polls, while a second thread sleeps on the device | 40 to 43 |
| Polls, while a `SCHED_IDLE` thread keeps the caller's core awake | 22 to 33 |
| Both threads pinned to one core | 9 to 11 |
| Only the server pinned to the caller's core, under `SCHED_IDLE` | 22 to 77; the scheduler moves the caller away |
| Sleeps, with this kernel's module parameter `fuse.wake_here` (off by default, and for the whole machine) | 15, with 4 µs of work |

So the guess that serving on the caller's core gains most on an idle machine was wrong: `0ac2645` took 30 to 34 µs there, against 34 to 36. Pinning
the application's thread would work, but its children inherit that. A trace of the mount shows 67 µs per failed lookup: 15 for the caller to wake the second reader,
6 in the handler, and 46 for the caller's wake-up and its own work.

**A second reader that sleeps on a timer** while the first polls took the texture paths from 1.75-3.63 s to 1.47-2.07 s, but the two phases before it from
0.42-0.52 s to 0.50-0.79 s. Presumably their page reads arrive in pairs. The whole load did not gain, and it is not kept.

**Looking names up ahead** (`lookahead`) takes the wake-ups off the application's path instead. A thread that has probed a numbered series up to some number is expected
to probe its next series as far. Threads of the mount then look those names up through the mount point, from the top down, and the application finds them in the kernel's
cache from where they meet. It knows no file format, records nothing, and works on the first load too.

| Scene at scale 0.5, one site, seconds | Texture paths | Whole load |
|---|---|---|
| Local tmpfs | 0.20, 0.20 | 0.59, 0.58 |
| Before: first load on a mount, three alternating runs | 1.73, 1.62, 1.80 | 3.08, 3.03, 3.28 |
| With `lookahead` | 0.81, 0.78, 0.81 | 2.22, 2.21, 2.16 |
| Before: second load | 2.30, 2.85, 2.28 | 4.25, 4.20, 3.69 |
| With `lookahead` | 1.44, 0.82, 1.09 | 2.68, 1.93, 2.29 |

In a prototype, 2, 4 and 8 threads gave 1.00, 0.91 and 1.00 s on those 8 cores. The second loads are slower because the restarted nodes were rebalancing their leaders then:
a new leader invalidates its shard, whose names get no timeout for the next 2 s, as after a recall.
