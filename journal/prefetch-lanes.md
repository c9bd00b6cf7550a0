# What passes a backlog of prefetches

## Problem

A farm's prefetches saturate a node's link and its cores. [The send gate](send-gate.md) kept the link's queue short, and four things remained:

1. A refusal or a save waited behind its mount's own prefetches (bug 607).
2. Raft's round trips took 1.7 to 3.2 s in a node with 11,700 goroutines, so shards lost their leader leases.
3. The backlog had no memory limit ([bug 903](bugs/903-backlog-without-memory-limit.md)).
4. Nodes with a backlog sent 235 MB/s, where plain TCP gave 710.

All figures are from one shared VM, and are single runs unless a range is given.

## Two queues in one connection

Replies of a class above `DEMAND` wait in a second queue, which all other frames pass. They leave it only while the connection is not writing, so that also holds when the gate is open and the mount's own link is slow.
At the gate they have a 32nd of the others' share.

`refusals_and_saves_wait_behind_prefetches.py` has 16 mounts that replay 36 MB of small files from a node with 100 Mbit/s:

| | Refusals | Slowest save |
|---|---|---|
| `e8c9515e` | 23 to 65 s | 69 s |
| With both queues, and the other changes of that hour | 3.3 to 3.5 s | 1.5 s |
| No prefetches | 2.8 to 3.0 s | 0.1 s |

A mount repeats a request once a later one to that shard is answered. An answer that passes the prefetches would make it repeat them all.

| Option | Result |
|---|---|
| A connection for prefetches | Not built. Another handshake per mount and node, and a second barrier in the mount. |
| A barrier per class | Not built. Older nodes do not return a heartbeat's class, and older mounts would keep one queue. |
| The node drops a repeated Load whose reply waits | Not built. A reply that is in flight would still be sent twice. |
| **The node marks an answer as periodic if it passes a reply of its shard** | Mounts have never taken a periodic answer for a barrier, so none changes. A request that the node has dropped waits for those replies, as before. |

## Go does not poll the network while it has work

**Wrong guess.** I expected a limit on the runnable handlers to be enough. But the runtime polls only when a processor finds no runnable goroutine. Otherwise its monitor takes 128 sockets every 10 ms.
Busy shards called `runtime.Gosched`, which keeps the run queue filled. Raft's socket then waits in epoll's list behind those of all mounts, while the run queue looks short.

`netyield.YieldToNetwork` appends an eventfd to that list and waits for it. With 26 goroutines that yield every 500 µs on eight cores, and 3,000 readable pipes, in three runs:

| Yield | Until all pipes are read | Slices of work per second |
|---|---|---|
| `runtime.Gosched` | 242 to 245 ms | 15,820 to 15,870 |
| `YieldToNetwork` | 1.3 to 2.1 ms | 15,640 to 15,650 |

A shard uses it after a prefetch, and for every fourth yield otherwise. Four prefetch reads per core run at once, and one that has waited for its slot yields first.
The gain of this alone in a farm was not measured: ten nodes on five cores wait for the kernel's scheduler and not for Go's.

## The gate took slow acknowledgements for its own queue

It lowered its limit while the fastest connection needed over 30 ms. A receiver delays the acknowledgement of a single segment by 40 ms, and with an MTU of 60,000 a reply of 18 KB is one.
That is probably why nodes sent a third of plain TCP. It is shown only in the test's model, with 1,000 connections and a link of 740 MB/s:

| Replies | Delay of acknowledgements | Share of the link, before | After |
|---|---|---|---|
| 18 KiB | None | 1.00 | 0.99 |
| 18 KiB | 40 ms | **0.07** | 0.93 |
| 256 KiB | 0 to 20 ms | 0.99 | 0.98 |
| 256 KiB | 0 to 100 ms, and polls 20 ms late | 0.96 | 0.89 |
| 256 KiB | 40 to 140 ms, and polls 5 ms late | **0.03** | 0.79 |
| 256 KiB | 0 to 400 ms | **0.03** | 0.20 |

When its limit is at the minimum, the gate now drains its flight and measures the delay behind an empty queue, as BBR does. It keeps 30 ms of queue above that. The drains are the loss in the fourth row, of a run of 4 s.
The last row stays low; the limit of 64 MiB alone would permit 0.45. One admission also covers up to 240 KiB of a connection's frames, which share a system call and are acknowledged at once.

## What a mount costs a node's transport

From a profile of 100 cold clients with batched reads, which each received 73 MB:

| | CPU time per mount | Least possible |
|---|---|---|
| Long replies: encrypting 26 ms, the kernel 32 ms, copies and the rest 14 ms | 72 ms | 58 ms with crypto/tls and this kernel |
| About 4,000 short writes, a third of them answers to the extent client's pings | 46 ms | |
| 34 handshakes | 22 ms | |
| Reading sockets | 14 ms | |

The tunnels of the farm's VMs cost 500 ms for the same bytes, so the encryption and its copies were left alone. `BenchmarkFarmReads`, whose two ends share two cores, gave 650 to 735 MB/s before and 616 to 652 after, in three alternating runs.
`BenchmarkBulkRead` gave 1,356 to 1,565 and 1,149 to 1,583.

## At full size, a node is bound by its packets

With all of the above, 1,000 machines loaded from ten nodes that each sent 500 to 940 MB/s once they had a backlog, and 590 on average. Plain TCP gave 820.
Each node's tunnel used 0.9 of one core and sent 21,000 to 33,000 packets a second, whether those carried 100 or 900 MB/s. The three changes below follow from that run, and were not measured at full size by themselves.

| Finding | Change |
|---|---|
| By counting, a batch of five packets caused about ten others. Four were a notice of the backlog and a ping, with their acknowledgements. | A prefetch's notice waits up to 500 ms for a response whose packet it shares. After a notice, a mount pings after 600 ms of silence instead of 200. |
| One node had 550 MB of Load replies waiting, and sent 100 to 170 MB/s for five seconds. The programs missed what those replies had, and their 16,000 to 26,000 reads a second took its packets. The gate's model gives 144 to 278 MB/s beside such reads. | A grant that passes a Load reply of its shard promotes 56 KiB of those replies. The mount's next answer follows them, so each miss also brings a full packet. |
| 2,000 of a node's 3,100 handshakes came in seconds 1 to 3, with the first Loads. The second before was nearly idle. | A mount dials the lanes of heartbeats and prefetches as soon as it reaches a node. |

**Wrong guess.** Letting every awaited reply pass the prefetches looked safe. But the misses that late prefetches cause then delay those further. Promoting a whole backlog would bring back bug 607.

## Drains after every halving cost a quarter of the link

The gate first drained whenever its limit had halved, and the table of its model is of that rule. In [a run on slower VMs](farm-launch.md), a node with 50 leaders then needed over 20 s for its 1.5 GB of Load replies, at 60 MB/s.
To see why, 1,000 Go clients with four threads each ran on 25 VMs against nine of those nodes, whose gates logged their state each second. Plain TCP gave 485 MB/s per node.

| Rule | A second's bytes at a node, over 25 s | The busiest node's Load replies |
|---|---|---|
| Drain after a halving; promote messages of up to 112 KiB | Mostly 200 to 450 MB. Most seconds had a drain, and those without one had 460 to 780 MB. | 38 leaders: 940 MB waited, and took 7 s to leave |
| No drain; promote 120 KiB, or one message of 240 KiB | Mostly 300 to 600 MB | 51 leaders: 935 MB waited, and took 4 s |

These are single runs, and the two changes were not separated. A pause of the VM halves the limit, and a drain then waits for the slowest mount. Acknowledgements that are all slow take the limit to its minimum, so
the gate now drains only there. In another run, 4,064 of a second's 9,228 promotions stopped at a reply above 112 KiB. One of up to 240 KiB is now promoted. The 56 KiB stay, because an answer waits behind them at each of 1,000 mounts.

**Wrong guess.** The model had late polls and slow acknowledgements, but no pauses, and so put the cost of drains at 7%.

## The handshakes stay

| Option | Gain per mount, at the nodes | Why not |
|---|---|---|
| Resuming the first connection's session, in [tls-resumption.patch](tls-resumption.patch) | Both ends together took 0.92 to 0.98 ms instead of 1.11 to 1.25, in three alternating runs of `BenchmarkHandshake`. That is about 4 ms, or 0.05 s of a launch on ten nodes. | Too little for a second way to authenticate. |
| X25519 without ML-KEM | About 5 ms, from the profile | Recorded traffic would lose its protection. |
| Prefetched extents on the connection of the requests | 10 handshakes, about 6 ms. Not built. | A busy mount would decrypt its socket's megabytes before each answer. |
| Heartbeats on that connection | The same. Not built. | They would wait for the mount to decode its Load replies. |
