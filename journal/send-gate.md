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
| The limit | What was acknowledged in the last 30 ms, from 2 to 64 MiB | A constant must be 19 MB for 10 Gbit/s at 15 ms, which is a queue of 150 ms at 1 Gbit/s. Not built. |
| Few connections | One counts for at most an eighth of the limit, so seven never wait | A single mount would otherwise depend on the polling interval and its round trip. |
| The order | Equal shares of bytes per connection | In the order of arrival, an artist's read of 16 KiB waits for the whole backlog of a farm: 7 s in the test's model, against under 0.1 s. |
| A paused or vanished mount | It stops counting when bytes that were admitted 10 ms after its last progress are acknowledged on another connection. It counts again if it continues. | **A timeout of 100 ms failed**, as the table shows. Eight replies of 1 MiB are a queue of 220 ms on that link, so running connections timed out. Each timeout admitted more and lengthened the queue. |

If nothing is acknowledged for 100 ms, all connections stop counting. A connection asks for its next admission only when the kernel has taken its previous reply.

The bytes in the backlog count as a transfer when they leave it. At first they counted when they were produced, so the [grace of 10 s](node-health.md) ended while a node was still sending.
Nodes were then degraded at the end of three of four runs, for a round trip of 47 to 166 ms against that of their finished peers.

## An earlier attempt, whose code was not kept

It had a gate too. On separate machines, 1,000 clients finished without a refusal on 10 nodes of 8 cores, at a p99 of 107 s against a target of 53 s. On 40 nodes of 2 cores they still failed, perhaps because prefetching
paused and all clients sent small requests to one shard. It cost site-cached loads of 64 clients 3 to 17%. It also changed the detectors, which weakened three promises: a busy slow node kept its roles, a stalled
read waited 30 s in the backlog, and a starved mount refused up to 8 s later.

## Second reads

A read of the own site's data asks a second replica after at most 500 ms, in case a disk is slow. In a backlog nearly all did. A cancelled response now leaves the backlog, and the node tells
the caller when a response enters it. Such a read asks no other node unless its own stops answering pings or is degraded.

With 100 clients, `--scale 0.25`, links of 400 Mbit/s and a shot of the own site, in two alternating runs each, that notice lowered the bytes sent from 4,995 and 5,090 MiB to 4,689 and 4,756, for 4,370 MiB of files.
The nodes' CPU time fell from 38 and 39 s to 33 s. The slowest client stayed at 22 to 23 s.

## Pending prefetches

A replay has Loads pending at all 256 shards. For each shard with a pending request, a mount sent two heartbeats a second to the leader itself, two more that tell whether a request was lost, and each request again every second.
That is right for the few calls that an application waits for, and those are unchanged. For a prefetch it was a feedback loop: the slower the nodes were, the more shards had one pending.

| Change | Effect |
|---|---|
| A shard with only prefetches stays in the [heartbeat per node](node-heartbeats.md). Its leader must answer by itself every 8 s. A prefetch is repeated after 1 to 8 s, and still at once after a failover. | At most 10 messages to the leader in 30 s, in the test. A prefetch that a node has dropped is repeated after 3 s instead of 0.5 s, and one at a blocked leader is refused after 68 s instead of 60 s. |
| A Load that only waits for another one's transfer has no task until that has ended. | A node had 30,000 to 110,000 such coroutines, and their stacks took 15 to 20% of its CPU time. |

The two were not measured separately.
