# Refusals and lost leases at a cold site

## Problem

100 Go clients replayed one OpenUSD load at a cold site of ten nodes on five cores, 150 ms from the owner. In each such run of `98785e34` some loads failed without a fault, up to 67.
A review had suspected a starved gateway, and leaders that rebalance. On 1,000 machines, two busy nodes had also been degraded, and the pacer had yielded to its gateway's queues.

## Trace

A build with counters logged each node's delays, and why each lease was missing at a miss. These are the maxima and sums of two runs.

| | `98785e34` | After the end of [false stalls](false-stalls.md) |
|---|---|---|
| Goroutines of a node; the wait of one that yields | 11,700; 0.4 s | 15,200; 0.5 s |
| One round of a shard, which has many yields | not measured | 8.0 s, of which 5.0 s for applies |
| A Raft round trip, against a leader lease of 0.45 s; one wait for Raft's mutex | 3.2 s; not measured | 3.4 s; 1.6 s |
| Renewals that a node declined, because its leader lease had lapsed | 172,000 | 124,000 |
| Heartbeats that a leader answered with "no majority" | 2,002 | 808 |
| A round trip of two peer shards; of the gateways | 12.9 s; 1.0 s | 7.6 s; 1.2 s |
| Fragments that Loads skipped, because the owner was suspect | 84,800 | 11,100 |
| Sessions of mounts that a leader closed | 238 | 355 |
| Leaderships that returned to their preferred node during the load, at both sites | 239 | 0, since it began 8 s after the start |
| Leaders that stepped down; degraded nodes; leases evicted at the table's limit | 0 | 0 |

So nothing had failed. The run queue delayed Raft's replies beyond the leader lease, and the shards paused. Each protocol above took that for a failure:

1. A leader whose lease had lapsed for 1.4 s told its mounts that it had no majority, although replies kept arriving. That restarts the time for which a mount waits for a slow leader, and so caused the refusals with an announced leader.
2. It closed the sessions that it had itself been unable to renew.
3. Its peer became suspect. Each Load then returned at once without the peer's fragments, and the application missed them one by one.
4. Both peers sent five times the heartbeats, and the owner renewed nothing.

**Wrong guesses.** The gateway was not the cause: its round trip stayed near 1 s, and the shards' heartbeats waited in their own mailboxes. I expected the rules below to end the failures by themselves. Without the
[bound on prefetch work](prefetch-lanes.md) and the batches, 37 loads still failed: a node that hears no Raft reply for 2 s is right to say so. Those two remove the cause, and the rules keep what remains of it from spreading.

## Changes

| Change | Reason | Not built |
|---|---|---|
| Heartbeats interrupt a round that has lasted 100 ms. | They wait for one yield instead of all of a round. One batch of applies still has several. | Fewer yields after a slow one. With 77 busy replicas on one core, Raft would wait 0.8 s. |
| "No majority" counts from the arrival of Raft's replies, not from the heartbeats' sending. | A cut stops both at the same time, so its refusal is no later. | |
| No session is closed during a lapse of the leader lease, or for 1 s after it. | Recalls wait for expiries, not for that. | |
| A Load goes to a suspect peer unless the link is cut, and waits up to 3 s until its grants are renewed. | A new leader is suspect to its peer too. After a node's crash, 3,600 fragments had stayed without a grant; then 3. | Renewing a suspect peer that reports a backlog. Each of the owner's saves would wait 3 s for it. |
| A suspect peer gets extra heartbeats only over a link that is cut or flaps. | The sites received 9,400 and 8,300 of them in 4 s instead of 4,100. | |
| The egress tells its site when either gateway is overloaded. Short silences then do not add up to a cut. [One pause does not count](bugs/926-pause-hides-flapping.md). | Only a node's own starvation had that effect, so an idle node could refuse for its gateway's. This is from reading. | |
| When a session ends, a mount that is prefetching asks for that shard's recent leases in one Load, without content. | A crash ended 370 leases per client. Their Loads took up to 1.4 s, in which a client missed 2 to 4. | Handing the lease table to the successor. It does nothing for a crash, or for the site's own leases from the owner. |
| After 256 Loads in a second, a node returns no leadership for 20 s, and at most 2 minutes. | Each return ends the leases once more. Beside a slow node, 25 returned during the load before, and none after. | Balancing by load. |
| A prefetch is first repeated after 3 s instead of 1 s. A shard without a session gets no heartbeat for the first second of a prefetch. | Each pending Load cost its leader two heartbeats that the node could not answer, and one that tested for a loss. | |
| While a node transfers, it compares itself with the delays that its peers have had for 5 of the last 30 s of that transfer. | The nodes finish a burst at different times, and the last had four times the delay of the idle ones. A node that is slower than all were is still degraded after 10 s, and any other 30 s later than before. | Exempting a node with a backlog, which would exempt a slow one too. |
| While replies to mounts wait for its link, a gateway adds its LAN round trip to its [host delay](wan-pacing.md#an-overloaded-gateway). | That round trip includes the queues of its interface and tunnel, which the process cannot see. | Never lowering the rate of a sender with little to send. A window of 8 MiB would queue for 6 s on a link of 10 Mbit/s. |

The last two have only the models' tests. One machine has no tunnel, and no local run degraded a busy node.

## Results

Single runs on a shared machine, whose times differ by a third. "Others" are the changes of the same day to prefetching, transport, extents and enrollments.

| Code | Fault | Failed loads | Median, last load | Heartbeats to shards per client |
|---|---|---|---|---|
| `98785e34` | | 1 | 43.6, 45.1 s | 730 |
| No false stalls | | 2 | 20.9, 29.4 s | 300 |
| That, and most rules above | | 37 | 21.4, 28.1 s | 530 |
| Others (a) | A node is killed | 0 | 10.9, 11.3 s | 24 |
| Others and these rules (a), three runs | The same | 0 | 11.2 to 11.8, 11.6 to 13.0 s | 23 |
| Others | A node runs a quarter of the time | 0 | 12.1, 15.7 s | 127 |
| Others and these rules | The same | 0 | 12.4, 19.6 s | 65 |
| Others and these rules | | 0 | 12.8, 46.9 s | 33 |

(a) With `GOMAXPROCS=1` for each half of a core. The other rows have 8, so the kernel deschedules threads that hold mutexes.

**At this load the rules save no time.** They end the skipped fragments, the closed sessions and the returning leaderships. In the last row, 20 clients read hundreds of pages over the WAN one by one, after their leases had lapsed for a second: the replay had dropped the pages of files without a lease, and now keeps them.
A mount still sends two heartbeats a second to each node, which is 250 in such a load.

Two runs with 1,000 mounts and all of these had no failed load, and no leader stepped down. The pacer still [fell once](wan-pacing.md#a-short-foreign-queue-before-the-first-bulk).

## The successors of a handover

In a later run with 1,000 mounts, two adjacent nodes of ten were degraded. Two others then led 54 and 50 shards while the rest kept 26, and those two delayed the whole launch.

On the [ring](replica-placement.md), the followers of a node's shards are at distances 1 and 2, or 3 and 4. The shard's number modulo 2 chose between the two. With an even number of nodes, nearly all shards of one node have the same parity,
so only two of its four successors took any. The node before it has the other parity, and so chose the same two. SIGTERM had a copy of that rule, which did not avoid degraded nodes either.

Now each shard goes to the fit voter that has announced the fewest leaderships, counting the transfers in progress. Shards with a single such voter choose first.
Only the leaving node's choice changes: the placement, the messages and the return to the preferred node are the same, so older nodes have nothing to undo.

The table has the most leaderships of any node in `TestHandoverSpreadsLeaderships`, with 256 shards. The second node leaves 0.2 s after the first; ranges cover both orders.

| Nodes | Nodes that leave | Degraded, by parity | Degraded, now | Lowest that the voters allow | Crashed (one seed) |
|---|---|---|---|---|---|
| 10 | One | 40 | 33 | 33 | 35 |
| 10 | Two adjacent | 53 | 43 to 46 | 39 | 39 to 40 (a) |
| 10 | Two at distance 2 | 51 | 40 | 40 | 40 (a) |
| 40 | One | 10 | 9 | 9 | 9 |
| 40 | Two adjacent | 13 | 11 to 12 | 10 | 10 to 12 (a) |

(a) Some shards have no majority.

Elections after a crash are decided by random timeouts, and were left alone. Two adjacent nodes miss the optimum because the first does not anticipate the second. A second transfer would correct that, but ends the shard's leases again.
A hash of the shard's number was not built: it ignores what the successors already lead. More than four successors would need another placement, and more heartbeats.

With real processes, one node of this version beside nine of `e8c9515e` left its successors with 33, 32, 32 and 31 at SIGTERM; an old one left 40, 25, 38 and 25. No count changed in the next 8 s.
**A wrong guess** was that this also held for a starved node: it left 40, 25, 26 and 37. The followers of an idle shard get heartbeats in turns, so with rounds of 250 ms one of them was never active.
A late round now skips neither, and the same run gave 33, 32, 32 and 31.

The log of the large run also repeated the warning about the handover whenever the cause changed, 15 times in 30 s. A change moves no role and does not extend the hold time by itself. It costs one small update to each node and mount and a probe
to each other site, at most ten times a second, which keeps the cause in `status` current. Only the first cause and a failed write are warnings now.

## What remains

- In one of those runs, the gateway's node was degraded in the first seconds, for an apply lag of 0.44 s and then a scheduling delay of 11.6 against 2.9 ms. It moved too little file data for the grace of 10 s.
  Giving that grace to a burst of Loads was not built, because a slow node would keep its shards for most of a launch.
- A leader serves nothing while Raft's round trip exceeds 0.45 s. It still reached 0.4 to 1.0 s, and up to 8% of the renewals of the worst 4 s were declined.
- A new leader of the owner's shard recalls the mounts' leases one by one, which does not start the revalidation.
- Each new leader starts a stream of totals to each shard, which is 256 requests and as many in return. A launch in the 10 s after a site's restart competes with those and with the first rebalancing.
