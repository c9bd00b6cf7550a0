# Slow and failing nodes

## Problem

Every failure detector knew only alive and dead. A node with a slow disk, network or CPU answered heartbeats, so it kept
its shards and the gateway role. One that was stopped for 1.4 s of every 1.5 s took the gateway role back each time it
ran, and healthy mounts were fenced. A node whose state database could not flush blocked its shards for good, because Pebble
repeats a flush without limit. `status` said "up" in all these cases.

## Who decides

| Option | Result |
|---|---|
| Each observer judges each node | Not built. Mounts and nodes would disagree on an extent's cache node, and fetch it twice over the WAN. |
| The site map group decides | Not built. It needs a commit, and its leader can be the slow node. |
| Separate probes between all nodes | Not built. Messages are most of an idle node's cost (idle-cost.md). |
| **Each node compares itself with the nodes of its Raft groups, and announces the result** | One state per node. The reports travel in Raft's control envelopes, so the seeded simulation runs the real detector. |

A node that cannot send at all is dead to the existing detectors, which remain. A slow path counts against a node only
if it is its fastest one: a slow peer slows one path, a slow interface all. A node that looks like an outlier asks its
peers for a report every 100 ms, and waits for those before it becomes degraded, so that it sees a stall of all nodes as that.

The statistic is the longest delay in each 100 ms slot of the last 2 s. A mean would let one stall of 400 ms degrade a node,
and a percentile of the samples would count a stall of 1.4 s once.

## Measurements

Two sites of six 2-core machines, 80 ms apart, with 64 shards. At each site, 14 processes save a file of 4 or 200 KB by rename and
read it through a second mount, and two read the other site's files. The fault hits the gateway of each site. The figures
are the p99 from 3 s after its start, in ms: the range of both sites in three runs of each version, taken alternately. The machines'
traffic passes through tunnels, and their speed varies.

| Fault | Save, b8319d9 | Save, now | Read, b8319d9 | Read, now | Remote read, b8319d9 | Remote read, now |
|---|---|---|---|---|---|---|
| None | 45 to 54 | 43 to 70 | 25 to 31 | 26 to 41 | 299 to 330 | 289 to 326 |
| Disk at 20 operations/s | 2,320 to 3,561 | 43 to 59 | 24 to 42 | 24 to 33 | 316 to 702 | 295 to 338 |
| 200 ms of delay | 1,629 to 1,832 | 53 to 89 | 408 to 420 | 26 to 46 | 2,692 to 3,656 | 308 to 361 |
| 16 busy processes | 677 to 1,272 | 48 to 78 | 137 to 279 | 23 to 41 | 981 to 1,438 | 308 to 376 |

No run had an error. The worst ratio to the same run's healthy p99 was 1.93, for saves with the delay. The versions differ
in more than this change. These are single runs of intermediate versions:

| Fault | Result |
|---|---|
| Loss of 10% at one site and 2% at the other | Degraded after 1.4 and 2 s. The p99 was unchanged. |
| 15 ms of delay; a disk at 500 operations/s | Degraded within 2 s. Saves at 48 and 67 ms, against 52. |
| 4 busy processes | One of the two nodes was degraded. Saves at 67 ms, against 40. |
| 10 busy processes on all 12 nodes | No error. Eight demotions in 45 s, and apart from the moment of an exchange at most two of a site at a time. |
| 12 nodes on one machine of 32 cores at a load average of 70 to 140, for 170 s, twice | No demotion. |

## Wrong guesses

- **Round trips show loss.** They did not: at 10%, TCP repaired most losses within milliseconds, nobody was degraded, and
  the p99 of saves rose 2.5 times and that of remote reads 6 times. The kernel's count of retransmissions shows it at once.
- **25 ms is a safe limit for the scheduling delay.** Ten busy processes on two cores went unnoticed for 4 to 7 s, at five times the
  p99. The scheduler wakes a sleeping timer promptly, but a save waits for a processor many times. The limit is now 8 ms.
- **Each cause shows in its own measurement.** CPU starvation appeared first as a disk latency of 35 ms. A delay of less than 16 unusual
  scheduling delays is now reported as the CPU's.
- **Asking for reports at any slow path is cheap.** On an overloaded machine some path is always slow, and an idle node's CPU time rose from 1.2% to 2.1%.
- **Equal faults give equal reports.** After a pause of all nodes, the pause left one node's window a slot later than its peers', which degraded it. Nodes now
  report a higher percentile than they judge themselves by.
- **A factor of four is never chance.** With all disks at up to 1 s a write, a window holds two or three writes, and one seed of five
  moved a leader. Where the peers are above the limit themselves, the difference must now last for 1.4 s.
- **A budget keeps overload from feeding itself.** On 8 cores `pointer-storm` degraded nodes for a scheduling delay of 34 against 6.6 ms, and for an apply lag
  that their own load caused. One demotion at a site of three gives the others half as much again. While the peers' scheduling delay exceeds 5 ms, an outlier
  must now last for 10 s, or 3 s if it is severe. The next eleven runs had no election after the heal.

## Failed writes

All stores write through one wrapper, which reports a failure and withholds it from the store for 500 ms. That is the time to
announce the cause and hand over the roles, whatever the store then does. Exiting at every failure was the alternative, but
a disk that another program fills on all nodes would then end the site, although Pebble recovers by itself.

After a failed sync, Linux marks the pages clean. Recovery used to read them from the cache, sync with success, and
acknowledge them. It now writes again the last frame of the Raft log, the unindexed end of each segment and Pebble's
manifests. Dropping the cached pages instead would rely on advice that the kernel may ignore.

An experiment on ext4, on a loop device whose backing store was full for a moment, confirmed both halves. After the
failed sync the cached bytes read correctly and a second sync succeeded, but once the cache was dropped the read gave `EIO`.
With the bytes written again before the second sync, they read back correctly from the device.

## Not covered

- A node that is stopped for 1.4 s of every 1.5 s can learn its state only while it runs. In two runs that took 1.5 and 3.1 s. Local saves then
  had a p99 of 99 ms against 95 and 78. Saves that the other site read had 550 ms against 536 in one run; in the other, one of 51 took 1.9 s, for an unknown reason.
- A node that is slow only towards mounts, or only towards other sites.
- A disk that is only slightly slow while the node is idle. journal/bugs/206-*.md adds slow reads. A read of file data asks a second
  replica after four times the recent average, from 100 to 500 ms.
- A node that uses 60% of its cores is not degraded for its scheduling delay, because its load would follow its shards.
- A handover discards the shard's cache of other sites' metadata, as any election does.
