# Scale

The current figures are in `docs/scale.md`, and the [earlier ones](#earlier-figures) at the end. All runs here are single runs on shared VMs, and several
changes went in together, so most gains are not separated.

## Bottlenecks, in the order found

| Symptom | Cause | Change | After |
|---|---|---|---|
| 333 clients per site on 3 nodes: p50 of 3 to 14 s and thousands of refusals, for the whole run | Every client's prefetcher walked the library that its site had already cached (60% of a node's CPU in `serveWarm`). Requests were repeated after 250 ms while their replies were queued. | Listing and scatter guesses need a recent WAN miss of that mount (`isSiteWarm`). A request is repeated only after a later one was answered. | With 1 KiB files the old code had a p99 of 10 to 1,340 ms in the second stage, and the new one 7 to 11 ms and no refusal. Smaller files alone had already ended the collapse. 8 KiB files were not run again. |
| 4,000 clients: p99 34 ms at 20,000 opens/s, 130 ms at 100,000 | Prefetch requests kept sessions with shards alive, and all clients' heartbeats had the same phase | `Warm` does not count as use; random phase | 16 and 19 ms, together with `GOGC=300` in the generators |
| Local saves took 180 ms | Other sites held leases from guesses below the common parent | A directory with a child created at this site is a boundary for guesses | No gain at first: the owner's push and the first listing still take leases. The median fell to 62 ms in the second minute and to 29 ms in the fifth. The old code was not run that long. |
| A `mkdir` in the root silenced one site's shard 0 for 10 s | Thousands of reads waited for the root, and each reply woke all of them | At most 32 reads watch a fragment; the others wait for their own fetch | In the simulator with 666 clients and three mkdirs, p99 went from 1.9 to 0.86 s |
| A cut at peak load made tokyo refuse its own files, until long after the heal | Each read from a path pin asked all 256 shards. Also, each message ran all overdue polls, which cannot end once a round of polls takes longer than their interval. Both were found by reading, not by a profile. | Reads of one name share the search. One `Scheduler.Run` takes at most 16 timeouts. | No refusal of local files. The simulator, with 16 shards and two sites, shows no refusal with either version. |
| An idle node took 9.7% of a core, a gateway up to 42% | Each shard sent its peer heartbeats at its own phase | All shards wake at the same wall time | 6.4 to 6.7% and 18% (three runs each, between `c163f91` and `fcd345d`) |
| A site that was cut off sent every path walk to the shards of its top directories | Reads from path pins had no lease | A mount keeps a pin under a lease with its own site's horizon. The entry needs no lease of its own: the lease on the child proves the link. A lease on the entry would have needed recalls between shards. | Simulator, 666 clients, 32,000 operations/s: 62,000 misses/s in the stage with the cut before, 8,300 after; local p50 288 ms before, 1.3 ms after (one run each, busy machine) |
| Four shards answered nothing for 30 s after a heal, on 22 VMs, with only 250 operations/s on them | Each lookup of another name in a pinned directory asked all 256 shards. A release leaves a pin, so this hit the directories that had just moved. The calls were repeated, and their replies starved the heartbeats. The simulator had not shown it, because its run had no moves. Sharing the search per name, the earlier fix, was not enough. | One search at a time per leader, for all waiting names, and 200 ms of pause after a failed one | No such refusal on the same VMs, and their history passed. On 240 nodes, refusals ended with the heal. |
| All clients starting at the full rate were refused and fenced | Seconds of guessed files queued in front of heartbeats and probes on shared connections | At most 128 MiB of extras are requested per connection; further reads ask for none. A second connection for large replies was rejected: the resend rule relies on one order. | Simulator: slowest cold open 7.8 s before, 3.4 s after, with no refusal in either. 240 nodes: no refusal or fence, together with smaller first misses (`964d473`). |
| An idle node took 6.5% of a core | Wake-ups and system calls; the protocol code was under a fifth of the profile | Heartbeats and their replies wait 1 ms per hop, and 20 ms at a mount, to share a packet. The timers of a process have one phase. Each site has its own phase for peer heartbeats. The clock and the sockets bypass the scheduler (`ddcb5e9`, `1ddbbd5`). No interval changed. | 6.8 to 7.6% before (`371c5c7`) and 3.8% after (`d57b19d`), alternating, three runs each; 1,500 and 630 context switches/s. Through 24 mounts, p99 was 42 to 83 ms before and 11 to 83 ms after, and p99 of the library with empty caches 2.3 to 16 s and 1.7 to 3.7 s. A generator with 167 clients and 10 nodes sends its 15,000 heartbeats/s in about 2,000 packets/s. |
| Creates in one directory fell from 2,200/s to 370/s after 524,288 files | The full lease table evicted the oldest half, with the directory's lease, and a listing that large is not fetched again. Wrong guesses: the mount's full cache, and the size of the recall. Neither showed with the limits scaled down, because a small listing is fetched again. | Leases on files are evicted first | 2,400 to 2,800/s up to a million |
| A new leader on a starved node was silent for seconds | It repeated its reset to 667 mounts every 100 ms (found by reading) | The interval is 1 ms per holder that has not answered | Not separated from the change to nodes of 2 cores |

## Open

- **One `close` hung for at least 5.6 s before the cut** of the last large run, with one node down per site. It wrote a few
  bytes to a file with extents, whose directory was being moved between sites. The mount answered its probes. 3,948 such
  writes in the simulator, with 10 nodes per site, one of them dead, and moves, took at most 2.2 s.
- **Idle CPU** and the load on one machine are in `idle-cost.md`.
- **A path through a remote directory that keeps changing costs WAN round trips**, also to a site's own files. This,
  and no stall, is why many generators created slowly: 120 of them took 4 s with one file each and 15 s with 300. Pins
  could answer such walks, but their times would be stale outside a cut. The generators now make their two roots together.
- **Leases lapse for a moment at a cut and at a heal**, and all walks then reach one shard: about 1 s of latency.
- **A miss takes 5 to 10 ms at p99 on the VMs**, whose round trip is 2 to 3 ms. On one busy machine, one such generator had a p99 of 2.3 to
  2.6 ms.
- **Cold read over real TCP.** Between network namespaces with an MTU of 1,500, a loss of 0.1% costs the read 60% and
  plain TCP 10%. `wan-pacing.md` has the profile and the fixes. On VMs with an MTU of 60,000 it had cost 2% in one pair of runs.
  A later cluster (2 sites, `cce2b31`) needed 14.6 to 21.1 s, where 16 plain TCP connections needed 8.2 s.
  The first guess was the pacer, misled by the tunnel's jitter: with its target delay at 200 ms instead of 8,
  the read took 22.3 s against 18.7 s, and the sender was mostly waiting for requests. The second was the
  prefetch window, which did shrink to 23 MiB: fixed at 96 MiB it gave 18.2 s against 18.3 s. The reader
  itself ran at about 55 MB/s, even once everything was at its site. Plain TCP inside that site needed 4.5 s,
  5.7 s and over 11 s from its three nodes, and each byte crosses a LAN up to three times. The credit
  follows the reader, so a slow LAN also leaves the link idle.

## Runs that failed

- **Storage VMs of one core**, chosen to afford ten minutes. 22 of them had worked. With 252, an idle VM used 26% of
  its core, and a loaded one lost 10 to 33% to its host and as much again to the tunnel. The run was ended early and repeated with 2 cores,
  and the budget then allowed only 135 s.
- **Scaling from 18 and 60 nodes**, three times. Twice, 240 generators on the storage VMs did not finish `--create`
  and read files that did not exist. The third time 24 generators created the files, and 240 nodes gave a valid
  figure, but no budget was left for the smaller sizes or for another cold read on VMs.
- **The last history** was to end 11 s after the heal, but the faults came 11 s late.
- The first run on the large cluster started all clients at the full rate. Within 15 s, 2,773 operations were
  refused and five saves failed with `EIO`, because their writers were fenced.

## 18, 60 and 240 separate machines

A generator ran on each storage VM, because separate ones would have needed three times the cores. Opens per second and node, in a closed loop with a cache of 1 MiB:

| Nodes | Code and load | Per node | What it showed |
|---|---|---|---|
| 18 | `4a0368c`, 4 clients per generator | 700 | Five messages per open. The guess tree overflowed at nearly every access, and each new tree guessed again. |
| 18 | Guesses pause after a mostly unused tree | 3,650 | |
| 60 | The same | 380 to 580 | The p99 was 4 to 6 s. The generators starved the nodes, which were degraded 79 times. A lower priority alone did not help. |
| 60 | Replays pause too; 1 client per generator, and 32 readers instead of 128 | 2,540 | Not separated on the VMs. On one machine, the pause of replays alone gave 22%. |
| 18, 60, 240 | `879b930` | 3,370, 2,790, 2,040 | |

I had expected the uneven spread of directories over nodes to be the limit, as derived below. The spread is there, up to 2.2 times the mean, partly because degraded
nodes hand over their shards. But no node used more than 62% of a core, and no shard became hot enough for a relay. The VMs ran out of CPU in the tunnel and the generator.
These runs therefore neither confirm nor refute the derived 64 to 71%. That needs nodes that saturate before their network does.

**The cold start of many clients** had become much more expensive with the new predictor. With 150 clients on one machine, the p99 of the first 10 s was 5.5 s, against 0.2 s at `b8319d9`.
Once a site is slow, a miss of remote data that it has cached takes as long as a WAN stall, and earns the same credit. Guesses now pause after a slow miss of the site's own metadata, which
gave 1.6 s. The clients still take 2.0 cores against 1.1, for a quarter of the later misses. Each figure is from one run.

Before that change, 18 clients on each of 48 storage VMs never recovered from their cold start: 642 log lines of degradation in five minutes, refusals, and opens of up to 103 s.
It was not repeated in that layout. The 4,000 clients got VMs of their own instead. Their first run was stopped after 90 s, when each generator had grown to 12 GB, and was repeated with a memory limit and half the cache.

The repetition missed its target; `docs/scale.md` has the figures. The limit of 14 GiB for each of two generators left too little of a VM's 32 GiB, and ten of them ended without a report. A Go client's share of its
generator's resident memory was 77 MB, with `GOGC=300`, for a working set of 6 MB. My guess is that guessed sibling shots and the planner's tree take most of that, and that collections near the limit caused the stalls. No heap profile
was taken. The next run should measure a client's live heap first, and have at least twice the client VMs. CPU degradations rose from about 3 a minute to 70 in the last four minutes, and began before the faults.

## Earlier figures

roamfs has run on 240 storage machines in six sites, with 4,008 clients and 20 million files. It
carried 20,000 opens and 200,000 lookups a second for ten minutes, and bursts of 200,000 opens a second.
Every figure is from a single run unless a range is given.

| Target | Measured | Result |
|---|---|---|
| 240 nodes start on one machine in under a minute | 3.7 to 4.2 s | met |
| An idle node uses under 150 MB | 59 MiB on average, at most 110 MiB; with 32 threads, 69 to 73 and 119 MiB | met |
| An idle node uses under 2% of a core | With a real node's 32 threads, 3.2 to 3.4% on average and at most 11%; with the simulator's one thread, 1.90 to 1.97% and 5.7% | **missed**; only the simulator's average meets it |
| One machine: 20,000 opens/s through 24 mounts, p99 under 10 ms | 4.0 to 6.6 ms for local files, with one thread per node | met; see [below](#one-machine) |
| 20,000 opens/s and 200,000 lookups/s for ten minutes, local p99 at most 5 ms | 9.6 ms over 45 s; 15 ms over ten minutes, on an earlier commit | **missed** |
| A burst of 100,000 opens/s, p99 at most 20 ms | 9.6 ms | met |
| Past saturation, latency rises and nothing fails | No failure on nodes with a ninth of a core; others at [the extremes](#past-saturation) | partly met |
| 1,000 readers of a replaced file: one copy per link, recall within 1 RTT + 100 ms | 1.15 to 1.22 copies; 1 RTT + 6 to 9 ms | met, in the simulator |
| Faults at peak load keep all promises | 240 nodes on one saturated machine: the histories pass | met [on one machine](#faults-at-peak-load); the run on VMs failed and was not repeated |
| Power loss of real machines under load | 69,645 operations, no violation | met |
| Cold read over real TCP within 1.25 times the roofline | Medians: 1.23 times on new connections and 1.09 on used ones; with 0.1% loss, 1.45 and 1.22 | **missed** on new connections with loss; see [below](#cold-read-over-real-tcp) |
| 240 nodes reach 80% of linear throughput from 18 and 60 | 240 nodes: 2.3 million reads/s. [Derived](#scaling-derived-from-one-machine) for six busy shots: at most 64 to 71% | not run |
| Open latency, failover and restart do not grow with the file count | From 10,000 to 5 million files: open p50 1.0 and 1.0 ms, failover 0.6 and 0.6 s, restart 0.1 and 0.3 s | met, but for the bounded log; see [below](#data-size) |
| A directory of a million entries, and a sparse file of 1 TB | Listed in 2.1 s; verified from another site in 1.7 s | met |

### Hardware

| Setup | Machines |
|---|---|
| One machine | A VM with 32 AMD EPYC cores that ran nothing else, unless it is called busy |
| Small cluster | 1 to 3 sites, each with 3 storage VMs of 4 cores and a client VM of 8; 16 shards |
| Large cluster | 6 sites, each with 40 storage VMs of 2 cores and 2 client VMs of 8; 256 shards |

The clusters' links have the [simulator's default](../docs/simulator.md#topology) round-trip times and 1 Gbit/s.
The VMs share their hosts, and their speeds differ by up to a factor of 2. All packets pass through a
tunnel in user space, which takes as much CPU as the node beside it and makes a round trip inside a site
2 to 3 ms. The MTU is 60,000 bytes.

### Load

`roamfs bench opens` starts a simulation; `bench opens run` is one generator for an existing cluster,
and `bench opens merge` sums the reports. Arrivals are open loop, and latency counts from the scheduled
time. Every byte is verified, and a read must return the latest saved version.

Each client VM ran two of these, after the same command with `--create`:

```sh
GOMAXPROCS=4 GOGC=400 roamfs bench opens run --cert SITE.pem --index N --clients 167 --mounts /mnt/roamfs \
  --files 2000 --library-files 2000 --file-bytes 1024 --save-rate 10 \
  --rates 834,834,834,834,4167,4167,4167,4167,8334 --lookup-rates 8334 --duration 15s
```

Of the reads, 88% go to a local shot, 10% to a library at one site and 2% to a shot that moves every 20 s.
All generators together save 240 files a second. Files average 1.5 KiB, because one VM receives for 334
clients. Those clients have their own sessions and caches, but share sockets and a garbage collector.
The hit rate counts each path component and each read of the Go clients.

#### Opens on the large cluster

Each row also has 200,000 lookups a second. The runs of `b4aaac7` had 20 million other files stored, and one
generator per VM.

| Commit | Opens/s | Length | Hit rate | Local open p50, p99, max | Library open p99 | Local lookup p99 |
|---|---|---|---|---|---|---|
| `db84fa4` | 20,000, all caches empty | 15 s | 97.0% | 0.93, 1,969, 4,242 ms | 1,911 ms | 1,123 ms |
| `db84fa4` | 20,000 | next 45 s | 99.0% | 0.43, 9.6, 231 ms | 17 ms | 7.4 ms |
| `db84fa4` | 100,000 | 15 s | 99.1% | 0.38, 9.6, 466 ms | 16 ms | 7.6 ms |
| `db84fa4` | 200,000, one node down per site | 15 s | 99.3% | 0.37, 11, 563 ms | 15 ms | 7.6 ms |
| `b4aaac7` | 20,000 | 10 min | 99.2% | 0.29, 15, 730 ms | 9.6 ms | 11 ms |
| `b4aaac7` | 400,000 | 15 s | 99.5% | 0.63, 94, 509 ms | 35 ms | 53 ms |

None of these operations was refused, and no read was wrong. The ten-minute run ended by a signal, which
interrupted 224 of its 132 million operations. A generator skips an arrival while 2,048 of its kind are in
progress. That affected 2% of the lookups in the first row and 0.2% of the opens in the last, so saturation
begins near 400,000 opens a second; whether the generators or the nodes set that limit was not determined.

About 20,000 reads a second miss the cache, so p99 is the latency of a miss. In the second row it was still
falling as the caches filled: 12.6, 9.1 and 7.2 ms in its three stages. A local save took 26 ms at the median.
The first save of a file takes a WAN round trip if another site has prefetched it.

#### Working sets above the caches

Commit `db84fa4`, on the large cluster. Each storage VM also ran a generator, with `--clients 4 --cache-mib 1
--files 10000 --files-per-directory 20`, no lookups and no saves, in stages of 5 s.

| Offered opens/s | Completed opens/s | Hit rate | Reads/s at the nodes | Local open p50, p99 | Refused |
|---|---|---|---|---|---|
| 120,000, caches empty | 120,000 | 83% | 226,000 | 25, 886 ms | 0 |
| 480,000 | 462,000 | 76% | 1,237,000 | 288, 3,159 ms | 0 |
| 1,440,000 | 803,000 | 74% | 2,319,000 | 622, 3,351 ms | 3 |

The rates include the operations that ended after their stage, up to 2,048 per generator and kind, so the last
row overstates the sustained rate by 10 to 30%.

#### Scaling, derived from one machine

Clusters of 18 and 60 separate machines were not run. One machine can show how evenly the nodes share a load, which bounds
the scaling, because the busiest node saturates first. Commit `f7ec9eb`:

```sh
roamfs bench opens --nodes-per-site 40 --shards 256 --mounts-per-site 0 --readers 0 --clients 4 --cache-mib 1 --files 10000 \
  --files-per-directory 20 --file-bytes 1024 --rates 2500 --lookup-rates 0 --save-rate 0 --duration 20s --idle-duration 4s
```

| Nodes | Hit rate | Requests/s at a node: mean, busiest | Percent of a core: idle, mean, busiest | CPU per request above idle |
|---|---|---|---|---|
| 18 | 92% | 742, 875 | 12, 60, 67 | 0.65 ms |
| 60 | 92% | 221, 288 | 6.7, 21, 29 | 0.65 ms |
| 240 | 92% | 55, 101 | 2.3, 6.1, 13 | 0.69 ms |

By the requests, 240 nodes can reach 64% of linear from 18, and 71% from 60. Each site has one shot of Zipf popularity here,
and that commit served each fragment on one node. The CPU times include the clients' heartbeats, the cold start and the moves.

#### Past saturation

Three sites of three nodes with 16 shards shared one core of a busy machine. One generator per site ran on other cores, with
`--clients 334 --files 2000 --library-files 2000 --file-bytes 1024 --rates 3334,3334 --lookup-rates 10000 --duration 10s`.
The caches started empty, and one node per site was killed after 15 s. The commits ran alternately, three times each.

| | `b1f9a58` | `b814954` |
|---|---|---|
| Refused opens of the shots and the library | 1,345 to 12,649 | 0 |
| Local saves lost to a fence | 1 to 4 | 0 |
| Local opens that completed, of 176,000 offered | 40,000 to 80,000 | 48,000 to 66,000 |
| Slowest open | 20 to 39 s | 28 to 38 s |
| Peak memory of the largest node | 181 to 210 MiB | 158 to 170 MiB |

With a working set above the caches (`--clients 100 --cache-mib 1 --files 10000 --files-per-directory 20`, `f7ec9eb`), those nodes stayed
saturated for eight stages. Nothing failed, the slowest local open of a stage took 11 to 34 s, and no node exceeded 238 MiB.

These limits remain:

- A node needs the CPU time for its heartbeats. With half of that share of a core, Raft loses its leaders, and calls are refused.
- A client process whose goroutines do not run for 3 s can be fenced. See [below](#faults-at-peak-load) for one case.

#### One machine

Six sites of 40 nodes share the 32 cores with the clients, so the simulator gives each node one thread. A real node
has one per core, as with `GOMAXPROCS=32` in the environment. Three runs each:

```sh
roamfs bench opens --nodes-per-site 40 --shards 256 --mounts-per-site 4 --clients 0 --readers 0 --files 2000 \
  --library-files 2000 --rates 3334,3334,3334,3334,3334,3334,3334 --lookup-rates 0 --duration 10s --idle-duration 12s
```

| Threads per node | Commit | An idle node's share of a core: mean | Busiest node |
|---|---|---|---|
| 1 | `5cb996d` | 1.90 to 1.97% | 5.5 to 5.7% |
| 32 | `5943a3f` | 3.2 to 3.4% | 9.8 to 11.1% |

That time goes to the wake-ups for heartbeats. With one thread per node, the 24 mounts then served 20,000 opens a second:

| Stage of 10 s | Hit rate | Local open p50 | Local open p99 | Library open p99 | Moving shot p99 |
|---|---|---|---|---|---|
| Caches empty | 99.1 to 99.2% | 0.8 to 0.9 ms | 0.8 to 1.1 s | 0.9 to 1.1 s | 0.7 to 0.9 s |
| Each of the next six | 99.6 to 99.7% | 0.7 ms | 4.0 to 6.6 ms | 3.5 to 4.9 ms | 102 to 208 ms |

Nothing was refused, and only the first stage skipped arrivals, up to 0.5%. The nodes took 8 cores, the mounts 8 and the
generators 5. A mount's hit rate omits what the kernel answers by itself. With four threads per node, local p99 was 8 to 41 ms.

Go clients ran once per size (`5943a3f`), all in one process with `GOGC=400`, and with `--mounts-per-site 0 --file-bytes 1024 --duration 15s`.
Two earlier stages filled their caches. 4,000 clients were not run, because the machine does not carry 1,002.

| Clients | Opens/s | Lookups/s | Length | Hit rate | Local open p50, p99, max | Local lookup p99 | Skipped opens, lookups |
|---|---|---|---|---|---|---|---|
| 240 | 20,000 | 200,000 | 10 min | 99.9% | 0.08, 272, 4,699 ms | 5.0 ms | 0.7%, 1.6% |
| 240 | 100,000 | 200,000 | next 15 s | 99.9% | 0.06, 3.6, 212 ms | 3.6 ms | 0, 0.001% |
| 1,002 | 20,000 | 200,000 | 15 s | 99.5% | 0.14, 39, 374 ms | 36 ms | 0, 0.003% |
| 1,002 | 20,000 | 200,000 | next 15 s | 99.5% | 0.56, 1,969, 3,736 ms | 1,509 ms | 2.6%, 20% |
| 1,002 | 100,000 | 0 | next 15 s | 99.3% | 0.09, 13, 467 ms | | 0 |

Nothing was refused or wrong. The ten minutes miss the target of 5 ms: 28 of their 40 stages had a local p99 of 2.5 to 4.6 ms, but the
load stalled about once a minute. In a traced run (`101d2a8`), those stalls coincided with the garbage collections of the process that holds
all clients, whose heap reached 14 GB. One more stall had no known cause.

Renaming over a file of 2 MiB that 1,000 clients had cached took 156 and 159 ms (`fcd345d`), where the longest
round trip is 150 ms. The copies per link include the heartbeats.

### Faults at peak load

`roamfs bench peak-faults` runs the load of `bench opens` while 48 more clients record a history. It kills the node that leads
the root's shard at each site, cuts tokyo off for 11 s, heals the cut and starts the nodes. It then checks the history
[like `bench promises`](../docs/testing.md#history-checking), and that only the cut refused any of the load. On one machine:

```sh
GOGC=200 roamfs bench peak-faults --nodes-per-site 40 --shards 256 --files 1000 --library-files 1000 --file-bytes 512 \
  --duration 17s --clients 100 --rates 500,3334 --lookup-rates 500,3334
```

| Clients | Offered opens/s, lookups/s | Arrivals skipped | History | Slowest recorded call: no fault, kill, cut, heal, start | Slowest refusal |
|---|---|---|---|---|---|
| 600 | 20,000, 20,000 | 0 | 51,626 operations, passes | 3.0, 1.7, 4.1, 1.9, 4.2 s | 3.1 s |
| 600 | 20,000, 20,000 | 0 | 52,326 operations, passes | 3.0, 2.2, 5.4, 1.3, 3.4 s | 3.3 s |
| 600 | 20,000, 20,000 | 2.5% | 47,046 operations, passes | 2.8, 1.6, 3.9, 2.2, 1.6 s | 3.2 s |
| 600 | 20,000, 200,000 | 35% | 33,723 operations, passes | 5.4, 5.4, 4.2, 6.0, 8.2 s | 3.4 s |
| 1,200 | 100,000, 200,000 | 58% | 35,894 operations, passes | 4.6, 5.6, 6.1, 5.2, 7.7 s | 3.4 s |

The first three rows are of `f7ec9eb`, and the others of `b22acb2`. The hit rate was 99% once the caches were warm. In the first two, the slowest local
open took 0.6 s around the kills and during the cut, and the slowest library open of the cut 8.4 s. In the others the machine was saturated, and its host took 7 to 15% of its time.
No read was wrong, and only the cut caused refusals. In the cold start of the run that skipped 35%, one save failed with `EIO`, because its
client was fenced.

The one run on the large cluster (`db84fa4`, 100,000 opens and 200,000 lookups a second) had no stale read, lost write or
unexplained refusal in 48,007 recorded operations, and its slowest call around the kills took 3.1 s. It did not pass: one `close` stalled for 5 s before the cut
and was refused 5.5 s into it, and the recording ended before the heal. That commit had three [defects of the pacer](wan-pacing.md#stalls-on-a-loaded-host)
that cause such stalls; whether one caused this is not known.

### Slow nodes

Two sites of six 2-core machines, 80 ms apart. Each site saves about 180 files of 4 or 200 KB a second by rename, and reads them through
another mount. The gateway node of each site has the fault. The table gives the p99 from 3 s after the fault began, as the range of three runs.
No call failed. [The journal](node-health.md) has the details.

| Fault | Save | Read | Read at the other site |
|---|---|---|---|
| None | 43 to 70 ms | 26 to 41 ms | 289 to 326 ms |
| Disk at 20 operations/s | 43 to 59 ms | 24 to 33 ms | 295 to 338 ms |
| 200 ms of network delay | 53 to 89 ms | 26 to 46 ms | 308 to 361 ms |
| 16 busy processes | 48 to 78 ms | 23 to 41 ms | 308 to 376 ms |

### Power loss

On the small cluster (`c6c5680`), 24 clients recorded a history while machines lost power and with it their
unsynced writes: four single nodes in turn, then all of one site, then twice all nine. The check, with a clock
error of 25 ms, found no violation in 69,645 operations, and `fsck --skip-data` was clean. The slowest call took 2.9 s
around a single node's loss, and the slowest refusal 4.6 s.

### Cold read over real TCP

`shotbench read` at 150 ms and 1 Gbit/s has a roofline of 5.9 to 6.0 s, so the target is about 7.4 s. Two sites of three
nodes ran in two network namespaces, on 6 cores of a busy machine with default TCP buffers (`5943a3f`). A program between
two TUN devices delayed, paced and dropped their packets, with an MTU of 1,500 and a queue of 50 ms. Each of three new
clusters read two shots, each with its own seed.

| Packet loss each way | First shot after the cluster's start | Second shot |
|---|---|---|
| none | 6.8, 7.3, 12.8 s | 6.5, 6.2, 7.8 s |
| 0.1% | 7.5, 8.6, 9.0 s | 7.2, 7.3, 7.3 s |

The cause of the 12.8 s is not known; three repetitions of that seed took 7.1 to 7.2 s. The first transfer of a gateway's
connections spends about 0.9 s in TCP slow start. With loss, each directory that was not prefetched takes two round trips
instead of one, so the reader earns [prefetch](../docs/design.md#prefetch) credit too slowly to keep the link full.

### Scenes and a farm on separate machines

Each of three sites had three storage VMs of 8 cores, with default settings, at 150 ms and 1 Gbit/s. Tokyo had 32 client VMs of 4 cores,
and the others one of 8. They ran the scripts of [scenebench](../tools/scenebench/README.md). A shot opens 315 to 332 MB, and loads in 0.9 s
from local memory. Every load of `usd_show.py` had the checksum of that local load. Each figure is from one run.

The tunnels limit the network. Plain TCP moved a shot of `shotbench` between sites in 7.2 and 9.7 s on 8 connections, and in 11.7 and
13.5 s on one; the link alone would need 5.4 s. The three nodes of a site together sent its clients at most about 700 MB/s.

| Case | Commit | Time | Warm | WAN traffic | Result |
|---|---|---|---|---|---|
| Unseen scene | `b211f77` | 14.7 s | 5.5 s | 836 MB | **missed** warm + 7 s |
| Handover, one machine | `b211f77` | 10.4 s | 4.5 and 6.2 s | 210 MB | **missed** warm + 2 s |
| Handover, 32 machines at once | `4270672` | median 11.4 s, 9.9 to 16.5 s | medians of 5.9 to 6.2 s, on earlier commits | 422 MB | **missed** both; the 32 mounts receive over 4 GB, which takes the site's network 6 s |
| `shotbench read`, one machine | `5745b40` | 13.7 s and about 17 s | | | **missed**; the [pacer](separate-machines.md#the-pacer) slows down after losses |

The 32 machines also rendered 192 frames into a directory of vancouver, while london published (`b5dae9f`). All frames and log lines were verified.

| Operation | p50 | p95 | Maximum |
|---|---|---|---|
| Write a frame | 0.09 s | 0.26 s | 0.72 s |
| Append to two logs | 0.07 s | 0.28 s | 0.46 s |
| `ls -l` at vancouver | 1.1 s | 2.9 s | 3.3 s |

### Data size

Two clusters of three nodes ran alternately on 6 cores of a busy machine (`63e8d26`), three times each. Each node stores
every file, so the larger has 20 times as many per node as the large cluster had. 8 clients with caches of 1 MiB opened the same
10,000 files of about 160 bytes, 1,000 times a second. In each run, one node was killed and restarted.

| | 10,000 files | 5 million files |
|---|---|---|
| Reads at a node per open | 0.81 to 0.87 | 0.83 to 0.86 |
| Open p50 | 0.96 to 0.99 ms | 0.96 to 1.11 ms |
| Open p99 | 2.9 to 4.1 ms | 2.8 to 4.7 ms |
| Open p99 in the first 8 s | 4.1 to 5.0 ms | 6.2 to 10.2 ms |
| Slowest open around the kill | 0.55 to 0.65 s | 0.54 to 0.61 s |
| Start of a node after SIGKILL | 0.10 to 0.18 s | 0.26 to 0.31 s |
| Resident memory of a node | 84 to 135 MiB | 108 to 386 MiB |
| State and log of a node | 2 and 16 MiB | 1.3 GiB and 162 MiB |

A start replays the log, whose length is bounded. The working set matters more than the file count: on the small cluster (`cdd711d`),
reading 1 million files instead of 10,000 doubled the reads at a node, raised p99 from 7 to 10 ms to 17 to 27 ms, and filled a node's
caches to 660 MiB.

On the large cluster (`b4aaac7`), twelve generators created 20,042,412 such files in 186 s. A node then had 223 to
313 MiB resident. After all 240 were killed, all shards were healthy again in 2.7 s.

On a busy machine (`05214a2`), one mount created a million files in one directory in 357 s. Another mount listed
them in 2.1 s, and took 0.8 ms for a `stat`. At 150 ms from the owner, the listing took 3.0 s and a `stat` 308 ms.
The leader's memory peaked at 723 MiB and the creating mount's at 1.7 GiB. A sparse file of 1 TB with 100 scattered
blocks was written in 0.9 s, verified from another site in 1.7 s, and takes 400 KiB.

On a busy machine (`cdd711d`), a site of six nodes lost two in turn, with 1.8 and 2.1 GiB of replicas. The others
rebuilt them in 2.5 and 3.2 s after `replacement_timeout`: about 0.7 GiB/s, over loopback and to one shared disk.

#### Extrapolated, not measured

A file's replica took 240 to 280 bytes of state, with its content. For 1 billion files on 240 nodes, that is
12.5 million replicas and about 3 GB of state per node, or 650,000 files per shard. 3 PB is 37.5 TB per node, with
three replicas. Files of 3 MB have extents, whose metadata and index these runs did not include. At 0.7 GiB/s,
rebuilding one node would take 14 hours.
