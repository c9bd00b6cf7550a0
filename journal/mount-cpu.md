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

## The planner in a farm

Profiles of mounts in a launch of 1,000 showed two costs that one machine never has, because its requests end within a round trip. Neither fix was measured alone in a farm.

| Observation | Cause | Change |
|---|---|---|
| `replayMissingNames` took 11% of a mount's time. | Each round offered each waiting directory again, and each offer checks all ancestors. | The delay after a rejection doubles from 4 to 250 ms. |
| `planSpeculation` took 10%, and 760 MB of guesses crossed the link. In the profiles of one mount, it began after 30 s without progress. | The site had delayed the replay's requests for that long, so the set had no use, and its replay ended. Each later stall then earned credit for guesses. | A replay lasts while it has requests in flight. |

