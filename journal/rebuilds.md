# Ordering and pacing rebuilds

## Problem

A rebuild had no rate limit except 32 MiB in flight per destination, no order, and no progress report. Under it, the p99 of saves rose 7 to 15 times.
[replica-placement.md](replica-placement.md) has the other half: which nodes send and receive.

## Design

- **The destination paces**, because it pulls. Sources see many slow readers, and a slow source lengthens the copies, which lengthens the pauses.
- **Order.** The planner assigns learners to the least redundant sets first, and the copies of more redundant sets do not use up their slots. A node admits the extents of the least redundant group first, and
  those of equal groups in turn. Finishing one group after another was rejected on paper: each destination would read from only two sources at a time.
- **Only `CatchUp` is paced.** A voter that has missed some puts must be able to overtake the writers.
- **An idle node copies at full speed.** One that has had a user's request in the last 2 s keeps 2 MiB or one extent in flight, and pauses in proportion to the time that the copies took.
- **The pauses have a limit**: a node may always receive its capacity in 96 hours, which is 107 MB/s at 37 TB, or 2.5 hours for 39 nodes together. The first version divided a fixed 3 hours among the site's actual nodes.
  That would have left a small site of large nodes unpaced.

| Option | Verdict |
|---|---|
| A fixed rate | Not built: any constant is wrong for either disks or SSDs. |
| Feedback from the measured latency of saves | Not built. The node does not see a save's latency, a p99 needs hundreds of samples, and the usual value drifts with the load. |
| **A share of the time** | Kept. It scales with the hardware and has no state to learn. |

## Measurements

Seven nodes and a mount on 3 cores and one shared disk, beside other work. Four threads save and `fsync` 128 KiB each, about 200 times a second in all. `node drain` moves 0.9 to 1.7 GiB in files of 3 MiB.
"Usual" is the 4 s before it. The programs alternated on one cluster; all runs are listed.

| Pause per unit of copying | p99 during the drain / usual p99, ms | Ratio | MiB/s of the site |
|---|---|---|---|
| None (before) | 210/14.5, 524/39, 397/59 | 14.5, 13.3, 6.7 | 285 to 408 |
| 3 | 34/17, 35/33, 40/25, 51/22 | 1.9, 1.05, 1.6, 2.3 | 128 to 163 |
| **7** | 37/37, 25/13, 31/21 | 0.98, 1.9, 1.45 | 87 to 105 |

The usual p99 varies fourfold on this machine, so the ratios are rough. Not measured: nodes of 37 TB, where the limit of the pauses decides unless a copy runs at over 860 MB/s.

40 nodes in 4 racks, 2,048 groups, 16,000 extents of 70 kB, one node killed, one run: 32 nodes sent, the busiest 1.78 times the mean of 39, and all 39 received, the busiest 1.72 times. A group had only 8 extents,
so that includes much sampling noise; the planner's figures are 1.53 and 1.27. At 1.72 and 107 MB/s per destination, the busiest destination of 37 TB would need 4.2 hours under constant load; at the planner's 1.27, 3.1 hours.
Without pauses, at 200 MB/s, both are below 2.4 hours. The last 2% took 6 s of 16, with all 40 nodes on 3 cores; the cause was not found.

### The limit of the pauses was not reached on slow disks

The figures above assumed that a copy takes 15 ms. With one extent in flight, its latency sets the rate, whatever the pauses. The real scheduler, with a capacity of 37 TB, constant demand, and copies of 3 MB that sleep, in MB/s:

| Latency of a copy | 15 ms | 50 ms | 100 ms | Busiest destination of 37 TB at 100 ms |
|---|---|---|---|---|
| Before | 104 | 59 | 29 | 11.6 h; 32 h with three racks |
| **Bytes in flight for the minimum rate at 100 ms, and 80 hours instead of 96** | 128 | 124 | 119 | 2.8 h at the planner's 1.27 times the mean, 3.8 h at the measured 1.72 |
| **The same with three racks, and 38 hours** | 269 | 269 | 268 | 3.4 h at 3.48 times the mean |

With three racks no planner can do better than about 3.25 times the mean per destination, because 12 nodes receive; the busiest source sends 1.6 to 1.74 times the mean. So those nodes copy faster: 22 MB/s per disk of 12.
Nodes below 6 TB, or 2.9 TB with three racks, keep 2 MiB in flight. The p99 of saves at these rates was not measured, for lack of such a node.

## Progress

Groups are equally large on average, so `status` multiplies the missing replicas by the mean size of a group, and needs no counter per group. The site map keeps the peak of missing replicas as the total.
The rate is the sum of each copying node's mean.

## Histories

`roamfs bench promises --clients 2 --groups 1 --profiles general --faults rack-kill,rack-pause,rack-isolate,rack-wipe,rack-rollback,rack-replace`, with three sites of 8 nodes on 8 cores and seed 1:
21,859 operations, no violation and no error. The longest call took 2.7 s.
