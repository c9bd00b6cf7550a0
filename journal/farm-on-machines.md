# A farm on separate machines

## Questions

One machine cannot answer these: its clients take the nodes' cores, and loopback has no limit per node.

1. Do 1,000 clients at one site load a shot with a p99 within its warm time + 2 s + 1.25 times the link's time for one copy + the time that the nodes' LAN needs for all clients' bytes?
   The smallest cluster has one full site of 40 nodes, the 3 that own the shot, and 20 machines of 50 clients.
2. Does throughput reach 80% of linear from 18 nodes to 240? Sites share nothing for their own files, so the same cluster answers that with its sites of 3 and 40 nodes.
3. Do 240 nodes and 4,000 clients hold 20,000 opens and 200,000 lookups a second for ten minutes, with a local p99 within two LAN round trips + 2 ms?
   Does the history pass while nodes fail and a site is cut off at 100,000 opens a second? That needs all 240 nodes, and two machines of clients per site.
4. The first runs of the launch saturated the storage machines of 2 cores with the packets of heartbeats. Is it served by the same 80 cores in 10 nodes, which get a quarter of those?

All figures are single runs. `docs/scale.md` has the tables of 4,000 clients and of the throughput, and [the last section](#figures-of-that-time) the others. [where-the-time-goes.md](where-the-time-goes.md) continues the launch.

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

## Figures of that time

### A farm's launch on separate machines

```sh
roamfs bench launch run --create /mnt/roamfs                              # once, at the shot's site
roamfs bench launch run --cert SITE.pem --clients 50 --start TIME         # on each of 20 VMs of 8 cores
```

Each client has its own sockets, and reads 3,000 files of 16 KiB and 16 of 8 MiB in the same order, from a site at 150 ms and 1 Gbit/s. One client alone takes 3.8 to 4.2 s, and 1.3 to 1.9 s warm.
Plain TCP carries 6 GB/s from 40 nodes, so 1,000 clients should take about 35 s. Instead, calls were refused for a silent shard, and a refusal ends that client's load. Commit `e77e86ab`:

| Nodes | Refusals logged | Cause |
|---|---|---|
| 40 of 2 cores | 1,053 in 70 s, all but one in one shard | For the first 25 s, the clients ask one to three nodes at a time, whose directory they are all reading. The tunnels' work for 80,000 heartbeats a second and the handshakes take two thirds of each VM. That shard's node was degraded and recovered three times. |
| 10 of 8 cores | About 800, most in the root's shard | The nodes' links are full, with up to 40,000 retransmissions a second. Leaders lose their majorities, and mounts their leaders. |

A node does not limit what it has in flight to all mounts together, so a full link also delays its heartbeats. Until that changes, start the loads of a large farm in groups.

### Faults at peak load

In the last 90 s of the run with 4,000 clients, 48 more clients, half of them on six mounts, recorded a history with `bench promises run`. The first node of each site was dead from 10 to 70 s, and tokyo was cut off from 30 to 48 s.

With a clock error of 25 ms, [the check](../docs/testing.md#history-checking) found no stale read, lost write or unexplained error in 39,419 operations. The slowest call took 5.9 s, and the slowest refusal 3.8 s.
It failed the rule `complete` for the 16 files that `fcntl` locks protect: the phase `final` ran through the Go client, and reads those only through a mount.
The generators had no call refused on a site's own shot, and `fsck` found no damage.

`roamfs bench peak-faults` runs the kills and the cut in a simulation, where [the histories have passed](scale.md#faults-at-peak-load).

### A farm on one machine

```sh
roamfs bench farm
```

That runs ten nodes with 256 shards, and 1,000 clients that each have their own sockets. Eight are mounts. Each client loads a shot of 600 directories. Together they then read 4,000 files
and save 200 a second, with Zipf popularity. A save is a write and a rename. Every save was read back at the end, and none was lost or wrong.

The figures are two runs of `e1c4bd76`, built before its last rebase, on an otherwise idle VM with 32 cores of an AMD EPYC. Clients and nodes share those cores and one disk. In the first run, the VM also lost 8% of its CPU time to its host.

| Stage | Read p99 | Save p99 | Slowest call | Refused calls | Busy cores at the peak |
|---|---|---|---|---|---|
| No fault | 6, 5 ms | 46, 42 ms | 57, 52 ms | 0 | 16, 15 |
| A node is killed | 196, 17 ms | 1.4, 0.68 s | 1.5, 0.98 s | 0 | 22, 19 |
| The same, while a reader of another tree hangs | 241, 60 ms | 0.48, 0.44 s | 0.90, 0.87 s | 0 | 22, 22 |
| All nodes are killed and started | 3.6, 3.1 s | 5.7, 5.4 s | 6.4, 5.7 s | 61, 180 | 31, 31 |
| A quarter vanish, half of them killed and half paused | 88, 174 ms | 2.5, 2.8 s | 3.1, 3.1 s | 0 | 25, 23 |
| 4,000 threads save without a pause | | 2.4, 2.1 s | 4.0, 3.0 s | 0 | 29, 29 |

`ls -l` of the vanished clients' directories, each with six unsaved files, took 6.2 s for all, and no call of it over 3.2 s. The second 3 s are those that a [paused mount](../docs/guarantees.md#calls-that-are-slow) gets.

| Miss | Cause |
|---|---|
| Without calls, the nodes use 1.8 and 1.5 cores, and about 320 MiB each. | They answer 10,000 heartbeats a second. In a profile with 400 clients, reading and answering those was 37% of the time, the Go scheduler 16%, a compaction after the load 12%, and the connections' timers 6%. |
| The last client works 6.4 and 5.5 s after the nodes listen. | The machine is saturated. Both ends of 20,000 TLS handshakes, and the resets of 240,000 sessions, share its cores. |
| A killed node delays a call by over 0.9 s. | Not established. Its shards' new leaders reset 24,000 sessions, and those clients fetch what they had cached again. |
