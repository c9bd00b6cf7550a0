# Catching slowdowns

## Problem

Between 16208b8 and 10fae959 the demo's first step became 50 times slower, and a farm's frames 6 times, while every check passed. The benchmarks
existed, but each took minutes, covered one path and had nothing to compare with. CI has no stable clock.

## Design

`bench regression` keeps one cluster of each program running, and alternates trials of about a second between them. CI runs the same cases and compares counts.

| Question | Options | Choice |
|---|---|---|
| One cluster per program, or one per trial | A start takes 1.2 s, and the root then lacks its lease for 2 s after the trial's `mkdir`. For 150 trials that adds 8 minutes (calculated). | One per program. The trials' directories are made at the start. An idle cluster's background work affects both programs, because the order alternates. |
| How to measure an old Go client | The driver's own client cannot speak an old wire format. A proxy in the old program would add a pipe round trip to calls of 5 µs. | Each program runs the client cases itself, as `bench trial`. The price is that both must mean the same work by a name. Mount cases always use the new program's workload. |
| A case that the old program fails | Fail the run, or leave the case out. | Shown as not compared. A new feature's case must not break the comparison, and an old program's bug can end a trial by its timeout of a minute. |
| The statistic | Ratio of medians; median of each round's ratio. | The latter, since the machine drifts between rounds. |
| Noise at a limit of 1.2 | Nine rounds of everything take 18 minutes. | Three rounds, and nine for a case above the limit. No sample is dropped. |
| A timeout for the slowest call | It varies too much to have a ratio. | Only printed. All cases are closed loops, so a stall shows in their time. |

## Noise

One program against itself on an idle VM with 32 cores, three runs of 54 measurements: 221 to 252 s for the mount's cases and 114 to 148 s for the client's.
Five of 75 cases needed nine rounds. One of the 162 ratios was a false alarm: 1.45 for the client's warm listing, which took 7 to 10 ms. The client's appends, of 9 to 14 ms,
gave 0.74 to 1.06. Measurements that can be repeated therefore now repeat for 300 ms, and report the mean. The other ratios were from 0.70 to 1.20, and most within 0.93 to 1.08.
`mount/frames` gave 0.25 once, because that program still had a stall of 2.7 s in most trials but not in all.

A wrong guess: the failover would be too noisy for a ratio. With one save in each of 48 directories, some always wait for the election, and it took 0.49 to 0.63 s in all six runs.

The first set-up wrote each tree with 32 threads. That took 50 s for 600 files on 10fae959, with no lookup before the creates: another sample of its stall, which the
existing script had not shown. The set-up now has one writer per directory, and `creates` and `frames` keep the parallel cases.

## The first comparison

ccf7e74e, with the first fixes of format 4, against 300e277e on that VM, in 423 s: no measurement was above 1.09. `mount/creates` fell from 30.3 (19.5 to 33.0) s to 0.83 s,
`mount/frames` from 3.3 s to 1.3 s, and the large mapping's stores from 1.26 s to 1.00 s. The suite has no case yet for appends by two sites in turn, which those fixes made slower.

## Counts

| Count | Source | Remark |
|---|---|---|
| FUSE requests | One atomic addition per request | Exact for most cases: 4,000 for 4,000 appends, 5,438 for a scene on a second mount in each run. Expired timeouts add some. |
| WAN round trips | Half of the messages of the demand class | It counts parallel requests too, and omits recalls. A cold stream gave 52 to 196, as prefetching overtook it or not. |
| Log entries | The applied indices of all replicas, over three | Earlier trials add up to 90: orphans, pins and moves. Followers lag, so it can also be some too low. |
| Waits that a timeout has ended | The mount's counter | 11 in a trial of `mount/frames` with the stall, which took 3.5 s, and 0 in all other cases. |

Background work only adds, so the test takes the lowest of up to four trials, and stops at the first that is within the limits. A single trial would need limits of about twice
the count. One cluster per case would avoid that work, but cost 80 s more (calculated). Timeouts have no such allowance: one in any trial fails the test.

The simulator's `--metrics` is off by default, because `/debug/pprof/` has no authentication and other local users can reach loopback.

## Three ratios that were noise

A run from `d8119663` to `ca6a3b1b` on a busy host had three ratios just below the limit. Five alternating rounds from `d8119663` to `c11d44bb`, on five cores of a busy machine, repeated none of them.

| Measurement | Then | Old ms | New ms | Median ratio |
|---|---|---|---|---|
| `mount/loads/second-mount` | 1.17 | 311 (269–331) | 296 (269–324) | 0.95 |
| `client/listings/cold` | 1.15 | 145 (107–173) | 115 (96–208) | 0.82 |
| `mount/listings/remote` | 1.16 | 121 (110–157) | 125 (114–151) | 1.04 |

Each range is wider than the earlier difference. No profile was taken.
