# A farm that fills the nodes' links, and its repeated prefetches

## Problem

When 1,000 clients loaded one shot [on separate machines](farm-on-machines.md), calls were refused without a fault (609). There were two causes:

- **Bytes.** TCP keeps several segments in flight on each connection, and a node had thousands. Its link's queue overflowed, with up to 40,000 retransmissions a second, and Raft's heartbeats waited in it.
- **Messages.** 1,000 real mounts that replayed a working set sent 780,000 messages a second, while the nodes' links were at most a quarter full. Go clients have no replay, so only [the main job](where-the-time-goes.md) showed that.

## Reproduction on one machine

Each of five nodes has a network namespace. Its packets pass a second namespace, which routes them through `tc qdisc add dev u root tbf rate 300mbit burst 256k limit 32m`. On the node's own
interface, the kernel would hold back the sockets instead of losing packets. The MTU is 60,000, and the site has 40 shards. Four processes of `roamfs bench launch run --clients 75 --scale 0.0625` read
3.3 GiB of another site's shot, for which the links need 18 s. All share five cores of a busy machine, and each row is one run.

| Program | Queue of the link | Slowest client | Refusals | Leaders that stepped down | Sent | Retransmissions |
|---|---|---|---|---|---|---|
| Before (`eb53ffa8`) | 32 MiB | each process failed | 65 | 41 | 6.6 GiB | 53,900 |
| Gate, with a timeout for stalled connections | 32 MiB | 44.8 s | 0 | 41 | 7.9 GiB | 71,500 |
| **Gate** | 32 MiB | 22.5 s | 0 | 0 | 3.5 GiB | 6,700 |
| The same, and 75 clients are paused after 6 s | 32 MiB | 19.3 s | 0 | 0 | 2.9 GiB | 6,000 |
| The same, and a node is paused after 6 s | 32 MiB | 27.6 s | 0 | 0 | 3.6 GiB | 7,000 |
| Before | 2 MiB | 32.3 s | 0 | 0 | 5.7 GiB | 51,100 |
| Gate, with a timeout | 2 MiB | 31.5 s | 0 | 0 | 5.1 GiB | 41,800 |
| **Gate** | 2 MiB | 23.6 s | 0 | 0 | 4.0 GiB | 17,200 |

**Wrong guess.** I expected a shallow queue to cause the refusals. It only wastes bytes, because TCP repairs a heartbeat's loss in time. The refusals need a deep queue, which delays every packet by a second.

## The gate

A node admits a reply of 4 KiB or more to a mount only while the bytes that no mount's kernel has acknowledged are below a limit. The other replies wait in a backlog per connection.
No timeout of a mount, of Raft or of the health detector has changed: pings, acknowledgements, heartbeats and short responses pass the backlog, so the existing detectors see a running node.

| Question | Choice | Alternatives |
|---|---|---|
| Which bytes are in flight | `TCP_INFO`, read only while the gate is full | `TCP_NOTSENT_LOWAT` bounds the unsent bytes, not those in the link's queue. An acknowledgement by the mount would count its CPU time. Neither was built. |
| The limit | What is acknowledged in 30 ms, or [up to 150 ms](#busy-machines), from 2 to 64 MiB | A constant must be 19 MB for 10 Gbit/s at 15 ms, which is a queue of 150 ms at 1 Gbit/s. Not built. |
| Few connections | One counts for at most an eighth of the limit, so seven never wait | A single mount would otherwise depend on the polling interval and its round trip. |
| The order | Equal shares of bytes per connection, and eight for one that sends metadata | In the order of arrival, an artist's read of 16 KiB waits for the whole backlog of a farm: 7 s in the test's model, against under 0.1 s. |
| A paused or vanished mount | It stops counting when bytes that were admitted 10 ms after its last progress are acknowledged on another connection. It counts again if it continues. | **A timeout of 100 ms failed**, as the table shows. Eight replies of 1 MiB are a queue of 220 ms on that link, so running connections timed out. Each timeout admitted more and lengthened the queue. |

If nothing is acknowledged for 100 ms, all connections stop counting. A connection asks for its next admission only when the kernel has taken its previous reply.

The bytes in the backlog count as a transfer when they leave it. At first they counted when they were produced, so the [grace of 10 s](node-health.md) ended while a node was still sending.
Nodes were then degraded in three of the table's four runs with the final gate, for a round trip of 47 to 166 ms. That rule is inferred to be the cause; the next seven runs had no such degradation.

## An earlier attempt, whose code was not kept

It had a gate too. On separate machines, 1,000 clients finished without a refusal on 10 nodes of 8 cores, at a p99 of 107 s against a target of 53 s. On 40 nodes of 2 cores they still failed, perhaps because prefetching
paused and all clients sent small requests to one shard. It cost site-cached loads of 64 clients 3 to 17%. It also changed the detectors, which weakened three promises: a busy slow node kept its roles, a stalled
read waited 30 s in the backlog, and a starved mount refused up to 8 s later.

## Second reads

A read of the own site's data asks a second replica after at most 500 ms, in case a disk is slow. In a backlog nearly all did. A cancelled response now leaves the backlog, and the node tells
the caller when a response enters it. At first such a read asked no other node unless its own stopped answering pings or was degraded.

With 100 clients, `--scale 0.25`, links of 400 Mbit/s and a shot of the own site, in two alternating runs each, that notice lowered the bytes sent from 4,995 and 5,090 MiB to 4,689 and 4,756, for 4,370 MiB of files.
The nodes' CPU time fell from 38 and 39 s to 33 s. The slowest client stayed at 22 to 23 s.

That was wrong if only one node's link is slow. An independent tester (a model) limited one of three nodes with `tc`, and 12 mounts read 64 MiB each: 1.4 to 2.5 times slower than without the gate.
A read now refrains only if the mount has seen a backlog at the next node too, within the last second. Both programs ran at the same time, on five shared cores:

| The slow link | Median load, before | After | Slowest read, before | After |
|---|---|---|---|---|
| 100 Mbit/s, two runs | 11.0, 6.0 s | 5.1, 6.6 s | 3.8, 2.5 s | 0.8, 0.8 s |
| 200 Mbit/s, one run | 9.7 s | 4.0 s | 1.3 s | 0.5 s |

The case with a backlog at all nodes was repeated only in a unit test. Another site's bytes still have no second read, because that could fetch them over the WAN again.

## Pending prefetches

A replay has Loads pending at all 256 shards. For each shard with a pending request, a mount sent two heartbeats a second to the leader itself, two more that tell whether a request was lost, and each request again every second.
That is right for the few calls that an application waits for, and those are unchanged. For a prefetch it was a feedback loop: the slower the nodes were, the more shards had one pending.

| Change | Effect |
|---|---|
| A shard with only prefetches stays in the [heartbeat per node](node-heartbeats.md). Its leader must answer by itself every 8 s. A prefetch is repeated after 1 to 8 s, and still at once after a failover. | At most 10 messages to the leader in 30 s, in the test. A prefetch that a node has dropped is repeated after 3 s instead of 0.5 s, and one at a blocked leader is refused after 68 s instead of 60 s. |
| A Load that only waits for another one's transfer has no task until that has ended. | A node had 30,000 to 110,000 such coroutines, and their stacks took 15 to 20% of its CPU time. |

The two were not measured separately.

## Busy machines

These are single runs of [the main job](where-the-time-goes.md): 1,000 mounts load an OpenUSD shot from ten nodes, on VMs whose packets pass through tunnels. The last run also had another WAN pacer, a mount that needs less CPU time, and 2.5 times the clients' cores.

| Program | Correct loads | Slowest load | Leaders that stepped down | Memory of the largest node |
|---|---|---|---|---|
| `eb53ffa8` | 17 of 975 | | 163 | 2.3 GB |
| Gate and pending prefetches (`92dd5f1d`) | 994 of 996 | 168 s | 12 | 9.9 GB |
| The same with another pacer | 762 failed | | | 11 GB |
| With the changes below (`96ebca5b`) | 990 of 991 | 116 s | 0 | 1.1 GB |

**Wrong guess.** I took the backlog's memory for harmless, because the same replies had waited in the connections' queues before. Each mount has 180 reads in flight, and the nodes built 30 GB of responses.
The page faults of that memory stalled two nodes of the same shards for 3 s, which caused the third row.

| Change | Reason | Not built |
|---|---|---|
| Equal reads share one disk read and one buffer, until the last of their responses is sent. | The mounts ask for the same excerpts. It needs no cache, and no memory when nothing waits. The site cache counts such reads as one use. | A budget for reads in progress. Those that wait for the WAN would hold it, and in a cut delay local reads and refusals. |
| The limit covers the time until the next poll, and grows to 150 ms while the fastest connection waits under 30 ms. | Nodes with a backlog sent 13 to 90 MB/s of a possible 740. A late poll or a busy mount makes a flight last longer than 30 ms, so the measured rate and the limit lowered each other. Only the link's queue delays all connections. | |
| A connection that sends metadata has eight shares. | Single lookups waited for up to 58 s behind the mount's own Load replies. | Letting them pass those. The mount would take the Loads for lost. |

They were not measured separately on those machines. `TestSendGateFillsTheLinkOfBusyMachines` has the second in a model.

## Cost

`roamfs bench launch --sites 2 --clients N` on loopback and 32 cores, in three alternating runs of `bbba37ca` and that commit with all these changes.

| Clients | Cold, before | After | Site-cached, before | After |
|---|---|---|---|---|
| 1 (a) | 2.48, 2.53, 2.63 s | 2.58, 2.63, 2.49 s | 0.27, 0.16, 0.30 s | 0.16, 0.41, 0.31 s |
| 16 (a) | 3.76, 2.63, 4.79 s | 2.55, 4.64, 3.80 s | 1.04, 0.89, 3.10 s | 0.92, 3.15, 1.28 s |
| 64 (a) | 7.33, 5.34, 15.4 s | 5.60, 17.2, 16.0 s | 4.18, 4.07, 7.47 s | 5.97, 10.1, 9.43 s |
| 64 | 8.95, 4.89, 5.48 s | 5.30, 6.42, 5.23 s | 4.07, 3.29, 4.19 s | 3.56, 3.79, 3.71 s |
| 64, and no frame waits at the gate | | 5.76, 5.49, 5.43 s | | 3.26, 3.59, 3.60 s |

(a) The host took CPU time from the machine in the third run before, and in the last two after. The site-cached loads of 64 clients were slower in all three pairs, so I repeated them on a quiet machine, where they were not.
There the gate itself cost them 3 to 9%, within the range of the runs before. A node's CPU time per client stayed at 0.6 to 0.7 s cold and 0.45 s from the cache, against a target of 0.2 s.

## What stands in the way

The measurements are those of the last run on separate machines, whose loads would take 8 s at the limit.

- **All mounts wait for the slowest node, for about 30 s of 90.** It lost 25 to 45% of its CPU time to its host, and had a backlog of 6.5 GB when the other nine were idle. An excerpt is never redirected, and the redirection of other
  reads spreads them evenly. Redirecting above a fixed backlog would not help, because all nodes have one at first. A node needs its peers' backlogs, and must redirect only reads that are shared: any other would cross its link anyway, and past the gate.
  [Mounts now select the node](batched-reads.md).
- **For the first 30 s the nodes are short of CPU**, with 600 Loads pending per mount and 2 million leases after 5 s. In that time 48 calls were refused for the other site's silence, and one for that of a leader.
- **The gate keeps a queue of 30 ms, which is above the health detector's 25 ms.** A node whose link stays full for 10 s beside idle peers is degraded, as before. That cost the loads about 10 s. Exempting it would also exempt a busy slow node.
- **Short replies wait behind the mount's own prefetches**, because a connection's messages keep their order. With 24 mounts and links of 200 Mbit/s, a refusal arrived up to 8.8 s after its call in 3 of 6 cuts (bug 607), and a rename took up to
  6.2 s without a fault. Without the gate, 67 refusals in 3 cuts were late. They [now have a queue of their own](prefetch-lanes.md).
- Sites of 40 nodes with 2 cores were not run again.
