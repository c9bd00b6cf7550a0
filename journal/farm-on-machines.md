# A farm on separate machines

## Questions

One machine cannot answer these: its clients take the nodes' cores, and loopback has no limit per node.

1. Do 1,000 clients at one site load a shot with a p99 within its warm time + 2 s + 1.25 times the link's time for one copy + the time that the nodes' LAN needs for all clients' bytes?
   The smallest cluster has one full site of 40 nodes, the 3 that own the shot, and 20 machines of 50 clients.
2. Does throughput reach 80% of linear from 18 nodes to 240? Sites share nothing for their own files, so the same cluster answers that with its sites of 3 and 40 nodes.
3. Do 240 nodes and 4,000 clients hold 20,000 opens and 200,000 lookups a second for ten minutes, with a local p99 within two LAN round trips + 2 ms?
   Does the history pass while nodes fail and a site is cut off at 100,000 opens a second? That needs all 240 nodes, and two machines of clients per site.
4. The first runs of the launch saturated the storage machines of 2 cores with the packets of heartbeats. Is it served by the same 80 cores in 10 nodes, which get a quarter of those?

All figures are single runs. `docs/scale.md` has the tables.

## The launch fails

| Run | Nodes | Result |
|---|---|---|
| Before | 40 of 2 cores | Every VM had a refused client. 323 refusals were logged in 160 s, in at least ten shards and in reads of extents. Nodes logged 90 failed calls to each other, mostly for closed connections. |
| With the three changes below | 40 of 2 cores, other VMs | Stopped after 70 s. 1,052 of 1,053 refusals were in one shard, and none in a read of extents. Nodes logged 3 failed calls. |
| The same | 10 of 8 cores | About 800 refusals, 752 in the root's shard. Leaders stepped down within 10 s. |

The logs of a client are limited to ten lines a second, and a refused client stops, so the counts compare badly. The changes were not measured separately, and did not make the launch pass.

| Change | Reason |
|---|---|
| A stalled connection stays for 10 s while another one hears from the same node | A call that waited 1.2 s behind a full link closed its connection. Handshakes were a quarter of the busiest nodes' profile. |
| From 12 nodes, large reads use one connection per node instead of three | Seven connections per client and node are 280,000 handshakes. |
| The bytes of small files count as a transfer, which delays a degradation by 10 s | A handover resets a thousand sessions. Nodes were still degraded 46 times in 35 s, so this did little: they were busy with requests, not bytes. |

**Wrong guess.** I expected the nodes' bytes to be the limit from the start. With 40 nodes, the median node sent 3 to 7 MB/s for 25 s, and its VM was 62 to 76% busy with small packets.
The clients read in the same order, so all were at the same few directories. Only once they had spread out did the nodes send together.

**Left to try,** in this order:

- A bound on the bytes that a node has in flight to all mounts. That is now the [send gate](send-gate.md).
- No degradation for CPU while a node serves many requests, and no return of leaderships then. Under the steady load of 4,000 clients, 240 nodes were degraded 357 times in 14 minutes, 334 times for CPU.
- Read relays that start by bytes, so that a directory of small files does not come from one node.
- Heartbeats are still mounts times nodes. A mount could renew only at the nodes whose leases it has used recently.

## 4,000 clients

The rates held, with the p99 at 47 ms instead of 2.2 s, and all 24 generators reported. The history's phase `final` must run through a mount; through the Go client it left 16 files unread.

The site of 40 nodes gave 46% of the throughput per node of 3. Its generators had only two thirds of the readers per node, and 17 degradations left nodes idle.

## On one machine

**A replay no longer rewinds for a miss at the own site.** In a profile of `bench farm --clients 150 --stages restart`, the prefetch planner had 11% of five cores, about as much as the handshakes. Each miss admitted the scene's
working set again, although its loads were [paused](site-restart.md). It then had 6%, on less busy cores. The cost is one round trip within the site for each file whose lease a failover has ended during a load.

**Not kept: a third of the heartbeats for a mount without calls,** instead of half. Heartbeats, their wake-ups and the connections' timers are 60% of the nodes' idle profile, so that would save a fifth, and still miss the core.
A quarter would let the leases on other sites' fragments expire between two heartbeats. `TestAcceptedMoveRecordsLackOfSpace` also failed with 2 of 20 seeds, against none: the directory did not follow its files within 5 s. That was not traced.
