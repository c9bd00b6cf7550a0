# The cost of an idle node

## Problem

240 idle nodes took 10 of a machine's 32 cores, 4% each against a target of 2%. With 20,000 opens/s through 24 mounts the
machine was over 80% busy, and p99 was 14 to 23 ms.

The profile was flat. A node made 295 `write` calls and 535 context switches a second, and the Go scheduler and its
monitor thread took a third of the time. Tracing the writes by stack gave:

| Source | Writes/s |
|---|---|
| Raft heartbeats and replies | 80 |
| Acknowledgements and pings of the transport | 60 |
| Batches of peer heartbeats | 44 |
| Gateway polls and reports | 41 |
| The runtime, waking its own poller | 18 |
| WAN probes, site updates, anti-entropy | 10, 9, 8 |

## Options

Each row adds to the kept rows above it. These runs had 120 nodes and 128 shards on 10 cores of a busy machine. One binary's
CPU figure varied by 10%, so the counts say more than the percentages.

| Change | Writes/s | Switches/s | CPU, % | Kept |
|---|---|---|---|---|
| None | 313 | 640 | 3.9, 4.1 | |
| One tick phase per site, from the wall clock | 309 | 498 | 3.2 | yes |
| An idle Raft group alternates between its followers | 267 | 491 | 3.2 | yes |
| Acknowledge after 400 ms, not 300, which was also the poll interval | 259 | 486 | 3.5 | yes |
| Idle links poll with the peer heartbeats, which return on the polls' connection | 224 | 468 | 2.8, 3.1 | yes |
| One control connection per node pair, not one per direction | 211 | 465 | 3.0 to 3.3 | yes |
| No permanent 100 ms timer in each Pebble database | 199 | 382 | 2.8, 2.9 | yes |
| A `timerfd` for deferred frames | 197 | 358 | 2.7, 2.7 | no: 4% for a second kind of timer |
| `GOMAXPROCS=2` instead of 4 | 193 | 289 | 2.6 | no |
| `GOMAXPROCS=1` | 187 | 193 | 2.2 | in simulations of over 128 nodes |

At full size on an idle machine, three runs each. Each pair of rows alternated; the last row ran alone.

| Code | Threads | Mean, % | Busiest node, % | p99 through mounts, ms |
|---|---|---|---|---|
| Before (`bfa284b`) | 4 | 3.9 to 4.5 | 10.9 to 12.3 | 14 to 18 |
| After (`5cb996d`) | 1 | 1.90 to 1.97 | 5.5 to 5.7 | 4.0 to 6.6 |
| After, with only the threads changed | 4 | 3.0 to 3.4 | 7.9 to 8.7 | 8 to 41 |
| | 1 | 2.0 to 2.1 | 5.7 to 6.1 | 4.9 to 8.6 |
| After (`5943a3f`) | 32 | 3.2 to 3.4 | 9.8 to 11.1 | not run |

So half of the idle gain, and most of the gain in p99, is the simulator's thread count, which a real node does not get.

The wrong guess was that the cost follows the messages. A third fewer of them gained less than the noise. It follows the
wake-ups: each wakes a second thread to take over the poller, and each timer also wakes the monitor thread. Pebble's
timers showed in no profile, only in a timeline of one node's system calls.

Not built:

- **One thread while a real node is idle.** An `fsync` would hold the only thread until the monitor notices, and a burst
  would start on one core. That trades latency for 1% of a core on a dedicated server.
- **Quiescent Raft groups or slower peer heartbeats.** They lengthen failover or shorten the slack of leases.

## What the changes cost

- An alternating group renews its lease in every round, and the follower that heard last blocks an election, so no timeout
  changed. When a follower dies, one renewal is missed before both get heartbeats again.
- A connection's silence timeout is still 1.2 s, so a peer may stall for 800 ms instead of 900.
- A silent gateway is noticed within 1.0 s instead of 0.8 s while a node sends only heartbeats through it. A request restores
  the old interval at the next tick. A standby is polled every 2 s instead of 0.9 s.
- `bench node-kill`, nine kills each, alternating on a busy machine: 642 to 799 ms before (`b1f9a58`) and 725 to 819 ms after (`5cb996d`).

## Opens through mounts

An open, read and close costs the mount about 0.3 ms of CPU time and the caller as much, mostly in system calls and wake-ups. Requests are 99.6% cache hits.

| Change | Result |
|---|---|
| Wake one sleeping reader per request (`EPOLLEXCLUSIVE`), not both | 2.3 and 2.2 cores for 8 mounts in one pair of runs, which is within the noise. Kept. |
| No polling of the device | 11% less CPU in the mounts, but p99 of 10 and 39 ms against 6 and 8 |
| Scheduler slices of 100 µs for the mount, or for the generator too | p99 of 4 to 160 ms: no consistent gain |
| The generator compares hashes and reuses goroutines | These were 9% and 11% of its profiles. Not timed alone. |

The slowest local opens take 0.75 s, which is the delay after another mount's change in `kernel-cache.md`.

## Go clients on one machine

1,334 clients that started at the full rate on 10 cores never filled their caches, and were refused and fenced (before `01293eb`).
Their heartbeats alone were a fifth of the generator's time. A cached `stat` takes about 30 µs there, much of it in
map lookups across hundreds of separate caches.

The ten-minute run in [scale.md](scale.md#one-machine) stalled about every 64 s. In a run of a third of its size on a busy machine, the
generator's last collections were 63 s apart and took up to 0.7 s, and the first stall coincided with one. That run also had a minute of stalls outside
collections, so the cause is probable and not proven. One generator process per site was no better at 40 clients each.

A run of 270 s at `101d2a8` on the idle machine, with `GODEBUG=gctrace=1` and stages of 10 s, confirmed it. The generator collected about 57, 114, 174 and
233 s into the load, at a heap of 10 to 14 GB, and those four stages had a p99 of 0.5 to 2.6 s. Of the other 18 stages from 60 s on, 17 had 3.0 to 5.02 ms.
One had 2.4 s without a collection, and so did the stages before 50 s, while the heap first grew.
