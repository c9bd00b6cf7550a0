# Fetching attributes ahead of a thread

## Problem

With its [missing names kept](kept-missing-names.md), a warm scene load took 1.63 s on 32 idle cores, against 0.80 s on the local disk. Three phases that run on one thread had 0.39 s of that excess,
for about 4,600 requests. Most are the LOOKUP or GETATTR of an inode whose attributes, which last 500 ms, have expired since the previous load.

## The request loop is not the limit

I expected the readers to be: a reader that sleeps on the device is woken by each request, even while another polls. On an idle virtual machine with 32 cores, no variant mattered.
The table has the runs in which the host was quiet, one or two for each variant.

| Variant | First load, s | Warm load, s | Of that, texture tiles | CPU time of the mount: first, warm |
|---|---|---|---|---|
| As built: at most 8 readers | 1.85 | 1.66 | 0.54 | 9.5, 4.4 |
| A reader that was woken in vain polls | 1.86 | 1.60 | 0.53 | 9.7, 4.1 |
| That, with at most 4 readers | 1.81, 1.79 | 1.69, 1.65 | 0.54, 0.54 | 7.6, 3.7 |
| That, with up to 16, which are added sooner | 1.77 | 1.60 | 0.53 | 10.9, 5.3 |
| That, polling for 1 ms | 1.71, 1.70 | 1.56, 1.59 | 0.50, 0.52 | 10.3, 4.9 |
| That, without `sched_yield` | 2.06, 1.94 | 1.60, 1.64 | 0.53, 0.55 | 10.2, 4.7 |
| Local disk | | 0.76 to 0.82 | 0.13 | |

None is kept: polling for 1 ms gains 5% for a tenth more CPU time. Each of the eight texture readers waits about 60 µs for a read however many threads poll for it, and so does the single thread.
In a profile of a warm load on five cores, system calls are 62% of the mount's time, and the wake-up of the caller alone 24%. The mount's own part of a direct read is about 9%.
So the rest is presumably the wake-up of the caller's idle processor, which the floors in [warm-loads.md](warm-loads.md#on-an-idle-machine) show too. Only fewer requests on the critical path help.

## Options

| Option | Result |
|---|---|
| Attributes that last as long as the lease | A prototype gained nothing alone. A change by another mount would wait 2.75 s instead of 750 ms before the kernel may store it ([kernel-cache.md](kernel-cache.md)). |
| `stat` the whole working set every 400 ms | Not built. It costs the size of the set each time, and a warm mount replays no set. |
| **`stat` the successors of a thread's latest inode, in the order of an earlier visit** | Chosen. |
| Cached reads, for the 55,000 direct ones | They would gain 0.3 s. I found no proof that they are exact. A reader can hold the padded last page while the size rises, each recall raises it, and the kernel does not tell when that reader is done. Only a grace period of RCU tasks comes close, and a reader can sleep with that page. |

A thread's own requests are the only sign of its progress, so it runs through a window unseen, and its first request after that starts the next. The window doubles from 16 to 256.
It starts after four requests in order, so random access starts none. A worker skips each inode whose path is not wholly leased, so it sends nothing to the site and makes no writer commit.
A reply without a timeout does not count, which keeps the workers out of a tree that is being removed.

## Measurements

Warm load on five cores of a busy machine, with two workers, alternating:

| | Reading attributes, s | Texture paths, s | Requests |
|---|---|---|---|
| Before | 0.29, 0.28, 0.29 | 0.34, 0.22, 0.24 | 81,500 to 81,900 |
| After | 0.19, 0.25, 0.22 | 0.17, 0.23, 0.21 | 82,300 to 83,400 |
| Local disk | 0.18, 0.18, 0.14 | 0.15, 0.14, 0.13 | |

With the library sealed, on the same cores, the difference was within the noise: 1.21, 1.08 and 1.05 s with it, and 1.51 and 0.98 s without, beside 0.57 to 0.87 s on the local disk.
That load still sends 10,800 requests. By the counts of an ordinary load, about 6,000 are the OPEN and RELEASE of each file, which only a whole mount can do without. Most others should be the lookups
of the ordinary directories and links above the versions, and the attributes of the sealed roots. The sealed load was not measured on idle cores.

## Directories in another order

A trace of a sealed warm load showed no worker while one thread read the attributes of 300 assets. It waited for two LOOKUP requests and a GETATTR for each, because many threads had opened
those assets in another order. Directories now have an order of their own, in regions of 64. Four requests within 100 ms make the workers `stat` their region, at most every 500 ms,
so a wrong guess costs 15 `stat` calls for each request. Files are left out: that phase needs none of the 1,500 layers.

| Sealed warm load, five cores of a busy machine, alternating | Reading attributes, s | Whole load, s |
|---|---|---|
| Without regions | 0.22, 0.35, 0.26 | 0.98, 1.29, 1.09 |
| With them | 0.16, 0.18, 0.16 | 0.97, 1.04, 0.97 |
| Local disk | 0.15, 0.14, 0.26 | 0.70, 0.61, 0.79 |

The requests rose from 11,000 or 12,000 to 12,000 or 13,000. With an ordinary library on 32 cores, whose host was busy, that phase took 0.24 to 0.37 s with regions and 0.24 to 0.32 s without: no gain was measurable.

A timeout as long as the lease would be safe for the attributes of a sealed root, whose permissions never change. It is not used, because `mount --takeover` waits only 750 ms for all attributes to expire.
Of the sealed load's other requests, 6,000 are OPEN and RELEASE. Passthrough needs both too, and a kernel that is refused one OPEN sends none for the whole mount.
