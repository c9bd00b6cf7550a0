# The mount's CPU time in a scene load

## Problem

A first load takes the mount 10 to 13 s of CPU time on 32 cores, against a target of 2 s. 16 mounts on one machine take five times as long as 16 loads from the local disk.
In a farm whose machines share processors, that time limits the launch.

Unless a table says otherwise, figures are from an idle virtual machine with 32 AMD EPYC cores and Linux 7.3. They are scenebench's shot, loaded on a new mount by a user who owns none of it,
with the site's cache warm. Variants alternated, each was selected by an environment variable, and every run is listed.

## Polling

**The guess that polling is most of it was wrong.** Without any, a first load still takes 9 to 10 s.

| Variant | First load, s | Its CPU, s | Warm load, s | Its CPU, s | 16 mounts, s | CPU of each, s |
|---|---|---|---|---|---|---|
| Local disk | 0.90, 0.91, 0.78 | | | | 3.0, 3.4, 3.2 | |
| Before | 2.04, 2.43, 1.73 | 12.0, 12.9, 10.6 | 1.97, 1.66, 1.58 | 6.0, 5.9, 5.3 | 16.5, 17.5, 16.2 | 18.2, 17.3, 16.2 |
| No polling | 2.51, 2.49, 2.29 | 10.4, 9.9, 9.2 | 2.09, 1.96, 1.93 | 4.7, 4.3, 4.2 | 14.9, 15.1, 13.8 | 13.5, 13.7, 12.6 |
| None for 10 ms after a `sched_yield` of over 100 µs | 2.23, 2.14, 2.06 | 10.6, 9.8, 9.4 | 2.00, 2.18, 1.82 | 5.0, 5.2, 4.4 | 15.6, 13.2, 13.4 | 15.1, 13.0, 13.4 |
| That, with at most 4 readers | 2.28, 2.07, 2.12 | 10.0, 9.3, 9.3 | 1.96, 1.87, 1.96 | 4.7, 4.5, 4.9 | 11.6, 13.7, 15.2 | 12.2, 13.2, 15.6 |
| **None while `/proc/loadavg` has as many runnable threads as processors** | 2.22, 1.86, 1.83 | 12.5, 11.0, 10.6 | 1.77, 1.66, 1.58 | 5.8, 5.4, 5.1 | 14.5, 13.3, 12.1 | 13.3, 12.7, 11.5 |
| That, with 4 readers, 3 lookahead workers and `GOMAXPROCS=8` | 2.35, 2.02, 2.27 | 10.9, 9.4, 10.4 | 1.61, 1.50, 1.70 | 4.5, 4.1, 4.6 | 13.3, 11.6, 13.0 | 11.9, 10.8, 11.9 |
| At most 2 readers | 3.08, 2.65, 2.94 | 10.1, 8.6, 9.5 | 2.46, 2.01, 2.23 | 4.9, 3.9, 4.5 | | |
| At most 4 readers, which poll for 50 µs | 2.24, 1.83, 1.84 | 10.3, 8.8, 8.8 | 1.70, 1.61, 1.80 | 4.3, 4.1, 4.3 | | |

The chosen rule takes 19% off the time of 16 mounts and 27% off their CPU time, and leaves a single load as it was. A slow `sched_yield` also happens on an idle machine, and that rule then costs a warm load a fifth.
The count is the whole machine's, so a mount that shares a small cpuset with its callers still polls. Four readers would cost [`hot`](direct-reads.md#hot) a quarter of its rate.
[saturated-mounts.md](saturated-mounts.md) has the later work on such machines.

## The planner in a farm

Profiles of mounts in a launch of 1,000 showed two costs that one machine never has, because its requests end within a round trip. Neither fix was measured alone in a farm.

| Observation | Cause | Change |
|---|---|---|
| `replayMissingNames` took 11% of a mount's time. | Each round offered each waiting directory again, and each offer checks all ancestors. | The delay after a rejection doubles from 4 to 250 ms. |
| `planSpeculation` took 10%, and 760 MB of guesses crossed the link. In the profiles of one mount, it began after 30 s without progress. | The site had delayed the replay's requests for that long, so the set had no use, and its replay ended. Each later stall then earned credit for guesses. | A replay lasts while it has requests in flight. |

## Where the rest is

With the chosen rule, on another machine of that kind. Cells are medians of six runs, or of three for the minimal server. Before each handover, the new site's caches were deleted.

| Seconds | Whole load (range) | Times the disk | Stage | Attributes | Frame caches | Texture paths | Tiles | Mount's CPU: user, system |
|---|---|---|---|---|---|---|---|---|
| Local disk | 0.82 (0.79–0.83) | | 0.29 | 0.16 | 0.04 | 0.17 | 0.12 | |
| Warm | 1.60 (1.49–1.65) | 2.0 | 0.34 | 0.30 | 0.16 | 0.25 | 0.53 | 1.6, 3.5 |
| First load on a mount | 1.80 (1.71–1.92) | 2.2 | 0.47 | 0.36 | 0.16 | 0.29 | 0.54 | 3.8, 6.6 |
| Handover, 81 MB | 2.29 (2.25–2.41) | 2.8 | 0.95 | 0.39 | 0.17 | 0.27 | 0.54 | 4.3, 6.8 |
| `minimalfs`, first load | 4.05 (3.89–4.21) | 4.9 | 0.34 | 0.35 | 0.13 | 2.72 | 0.46 | 1.1, 5.2 |

| Miss | What stands in the way |
|---|---|
| CPU time of a first load, 10.4 s against 2 | **The kernel, for the most part.** `minimalfs` has the same request loop and answers from memory, and takes 6.3 s. Ours is the other 4.1 s: 1.4 s of system time, which includes the lookahead's own lookups, and 2.7 s of user time. So 2 s needs fewer requests. Two fifths are failed lookups, which no reply can batch, and most others are direct reads. |
| Warm, 2.0x against 1.7 | **The kernel.** The tiles and the frame caches are direct reads, and have 0.53 s of the excess of 0.78 s. `minimalfs` has an excess of 0.43 s there. Only [cached reads](exact-cached-reads.md) avoid them. |
| Handover, 2.8x against 2.5 | **The link and the row above.** It differs from a first load only in the stage, by 0.48 s. Two round trips are 0.30 s of that, and the link needs 0.65 s for the 81 MB. The other 0.18 s were not traced. |
| 16 mounts, 4.1x against 2 | **The same CPU time.** Their 200 s take 32 cores over 6 s, beside the 3.2 s of the loads themselves. `minimalfs` would need 3 s. The remaining 4 s were not profiled. |
| Sealed warm, 1.4x against 1.15 | Not measured again. [Its requests](attribute-lookahead.md#directories-in-another-order) are half OPEN and RELEASE. |

Our part has no peak. In a `perf` profile of a first load at scale 0.3, on four shared cores:

| Share of the mount's samples | |
|---|---|
| The kernel | 45%, of which 12% switch threads and 6% wake them |
| The handlers | 23%, of which lookups are 14% |
| The lookahead's workers, with their system calls | 20% |
| Reading the device and polling; writing replies | 13%; 10% |
| Receiving from the site; the planner; the collector | 5%; 3%; 2% |
| The largest function outside the kernel, which reads the clock | 3% |

## Measured and not built

Each was a few lines on top of the chosen rule. The variants alternated.

| Variant | First load, s | Its CPU, s | Warm load, s | Its CPU, s |
|---|---|---|---|---|
| As built | 1.76, 1.79, 1.80 | 10.3, 10.3, 10.6 | 1.54, 1.65, 1.62 | 5.0, 5.3, 5.1 |
| The lookahead's workers on one processor, under `SCHED_BATCH` | 1.65, 1.73, 1.74 | 8.5, 8.7, 8.8 | 1.53, 1.65, 1.56 | 4.6, 5.4, 4.9 |
| Long polling only while there are at most two readers | 1.77, 2.00, 1.92 | 8.8, 9.3, 9.6 | 1.49, 1.64, 1.62 | 3.8, 4.2, 4.3 |
| The workers also fetch each ACL ahead | 1.83, 1.82, 1.82 | 10.9, 10.4, 10.8 | 1.58, 1.55, 1.56 | 5.4, 5.1, 5.3 |

The first is the one to try next: it takes 16% off a first load's CPU time at no cost in time, presumably because that processor never goes idle between replies. The prototype used a fixed processor.
It still needs a choice of one, and a run with 16 mounts. The second trades up to a tenth of a first load's time for 11 to 20% of the CPU time. The third gains at most 3% of a warm load.
