# Batched reads, and which node serves them

## Problem

A replay of one shot made 3,966 extent reads of 18 KB. Each had two goroutines and a ticker in the mount, and cost its node a lookup, a disk read and a verification: 30% of the nodes' CPU time.
Each went to its extent's first node. [On 1,000 machines](where-the-time-goes.md), all loads therefore waited 20 to 30 s for the slowest node, while seven of ten were idle.

The limit per mount is 56 MB through ten links, and the nodes' time to encrypt and send them.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| Where reads are batched | In one queue per mount, in `extentclient`. The planner's interface is unchanged. | In the planner, which knows neither the nodes nor their load. |
| A batch with misses | The node answers 3 ms after its first result, and continues the other reads. The mount repeats the request for those. | Waiting for all holds hits behind the WAN or a stalled disk. A warm before each read costs every cold read a further round trip. Neither was built. |
| Errors | A batch reports only that a read has failed. The mount repeats it alone, so failover and refusal have one implementation. | Failover of whole batches. Their reads have different voters. |
| An application waits for a prefetch | It leaves the queue. In a batch it gets 100 ms. It stays while its response waits for the link of a node that is not slow, until reads that were queued 4 MiB later have arrived. A private read of another site is repeated at once, to raise its WAN priority. | The earlier rule, which fetched the bytes again at once. |
| Repeated reads | Equal reads share one verified buffer, which is retained from the third read. A response is a list of those buffers. | Retaining from the first read would pass a single stream through 128 MiB that are not in the CPU's cache. Not measured. |
| Who selects the node | The mount, from its own latencies, and only while nodes report its reads as popular | Nodes that exchange their backlogs. A backlog does not show a node that is short of CPU, and a redirect needs the slow node's answer. |
| Which nodes | All. Each copies from the extent's first node, so the bytes cross the WAN once. | The three voters: the two others would get all of a slow node's work. |
| When | Late: two batches per node, and a free node takes the oldest reads of a busy one. A call that is overdue at a slow node is cancelled and moves. | See the model's table. |
| One machine's WAN rate | There is no window unless reads are popular, and a batch of the first 12 readers waits for the WAN outside it. | A fixed window of 512 KiB per node allows 10 MB/s from three nodes at 150 ms. |

**Wrong guess.** I expected that selecting a node for each new read would suffice for whole-block reads. Read-ahead sends all reads of a file before any answer has come, so it did not help:
`bench launch` beside a slow link took 16 s, and 13 s with the earlier clients in a run in which that node sent half as much. Single reads now move out of a slow backlog too.

**A bug on the way,** found by reading: a node that copied an excerpt could fail over to itself, and that handler took over the outer request's reservation of memory. `TestCopyDoesNotInheritTheContextValuesOfItsRequest` covers it.

## Each part by itself

`queue_test.go` runs the real client against ten modelled nodes in virtual time. The links give each client what 700 MB/s give each of 1,000. Each row is one run.

| Seconds | Replay, equal nodes | One node 3 times slower | 30 times | Single reads in turn, 30 times | 40 single reads at once, 10 times |
|---|---|---|---|---|---|
| The links' limit | 4.8 | 5.1 | 5.3 | 5.4 | 3.6 |
| Always the first node | 5.6 | 16.2 | not run | 162 | 41.1 |
| Selection, but no call moves | 5.1 | 10.9 | not run | 10.4 | 41.1 |
| Both, and a window of 64 batches | 5.2 | 5.6 | 5.8 | | |
| Both, with batches of 64 KiB | 5.2 | not run | not run | | |
| **As built** | **5.1** | **5.4** | **5.7** | **7.8** | **6.7** |

The moves matter most. The window gains little time, but bounds what waits at a node. A client makes 180 calls for 2,048 reads, and 630 with batches of 64 KiB.

## Measurements

100 Go clients replay one OpenUSD load at a cold site of ten nodes on five cores of a shared machine. Each row is one run, and the failed loads were refusals of metadata.

| Code | Median, last load | Failed | Node CPU per client | Client CPU | Nodes' writes to sockets and files per client |
|---|---|---|---|---|---|
| Before, two runs near `ec260185` | 21 to 25 s, 29 s | 2, 12 | 0.95, 1.04 s | 1.85, 1.95 s | 7,000, 9,100 |
| That with batches, memory and selection | 14.8 s, 44 s (a) | 0 | 0.71 s | 1.15 s | 4,900 |
| With pages of 512 bytes too, and a node that runs a quarter of the time | 16.4 s, 16.8 s | 0 | 0.56 s | 1.02 s | 4,400 |
| `0d47b6a7`, with links of 300 Mbit/s | 21.8 s, 23.1 s | 0 | 0.59 s | 1.18 s | 3,900 |
| With the other work up to `79df24f5`, links of 600 Mbit/s, and a node killed after 6 s | 14.4 s, 15.8 s | 0 | 0.43 s | 0.93 s | 3,500 |

(a) Not traced. Clients waited 0.5 s for reads and 10 s for metadata on average, and two runs of that hour without batches had last loads of 65 and 86 s.

The slow node sent 82 MB and the others 570 to 1,100, and a client waited 0.13 s for reads. With the limited links, each node sent 676 to 730 MB, which take 19.5 s.

**Whole blocks.** 100 clients of `bench launch run --scale 0.25`, with links of 500 Mbit/s and the same new nodes:

| Clients | Equal links: last load; bytes per node | One link of 100 Mbit/s: last load |
|---|---|---|
| Before | 12.7 s; 322 to 692 MB | 43.7 s |
| After | 11.7 s; 510 to 593 MB | 15.6 s (b) |

(b) That node was also degraded during this run, and not during the other.

**1,000 clients** that only read 4,000 excerpts of 56 MB cost ten nodes on eight cores 0.195 s each, with their handshakes. The extent handlers were 8% of the profile, encrypting and sending 31%, and handshakes 15%.
The nodes' bytes were within 10% of their mean. That is a tenth of the farm's cores for the nodes.

In that overload, 0.1 to 0.9% of the reads were refused. I first blamed the 250 clients in each process, but 20 per process still had 10,569 refusals beside a slow node.
The cause was the handshake of a lane, which is dialled at its first use: after 2 s in a node's queue the lane counted as down, although the node answered on the control connection.
Reads now use that connection meanwhile. Two runs then had no refusal, and the last client took 20.4 s, or 22.2 s beside the slow node. Puts have no such fallback, because they can stop the reading of their connection.

**1,000 machines** (`cef6f777`) had no failed load. While all nodes had a backlog, the slowest sent 3.0 GB of extents and the fastest 9.4 GB, and all ended within 2 s of each other.
But the programs waited for 22 reads each, some for about a second, and so computed little before the last byte had come. An awaited read stayed in any batch whose response was in a backlog, and two batches of 1 MiB at each node
were 20 MB in any order. An overtaken read now leaves such a batch, and a long batch fills its node's window. Neither was measured by itself on the machines.
With 100 clients and links of 600 Mbit/s, the last load ends after 13.6 s, against 13.1 to 15.6 s in four runs before. Nodes there served 59.4 to 60.3 MB per client before, and 61.4 after. Letting every awaited read below 256 KiB leave cost 62.2 MB, and gained nothing.

## Costs

- Copies between nodes do not grow with the number of mounts, and are at most the set's size for each node. That is up to 5 MB per client of 100, and 0.5 MB of 1,000. `bench launch` sent 7% more bytes.
- A node holds up to 128 MiB more.
- One machine is not measurably slower. An unseen shot took 7.8 and 11.1 s before and 10.3 and 10.6 s after, with equal WAN bytes. The handovers of `bench loaders records caches --scale 0.5` took 0.60 to 1.10 s before, and 0.65 to 1.04 s after.

## What remains

Fetching costs a real mount 0.3 s of its 3.9 s of CPU time: 0.11 s to receive and decrypt, and 0.06 s for the page faults of its cache. Warms, which fill only the site cache, are not batched.
