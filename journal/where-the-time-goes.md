# Where the time goes

## Question

1,000 mounts at one site take over a shot from a site 150 ms away, load it with OpenUSD, and save frames and logs into one directory, while a quarter of them vanish.
How long does that take beside the hardware's limit, and what do the machines wait for? One machine cannot answer that: the loads alone need 2,500 CPU seconds and 270 GB of memory, and loopback has no limit per node.
The smallest cluster that has the memory for 1,000 mounts and renderers has 50 hosts of 8 cores, beside 10 storage nodes and the 3 that own the shot.

## The job

`roamfs bench launch job` ran on 50 VMs, each with 20 machines. A machine is a FUSE mount with its own process and default flags, and a worker process. All start at one instant.

1. It mounts.
2. It runs `usd_show.py load --texture-workers 1` of [scenebench](../tools/scenebench/README.md), with four USD threads and Python on the local disk. That opens 2,319 files and reads 61 MB of them. The checksum must equal the local disk's.
   The other site owns the shot and the library, and has loaded the shot once. The farm's site has empty caches.
3. It renders ten frames. Each is a pause of 2 s, 1 MiB saved by temporary file and rename, and a line with `fsync` in the machine's log. All 11,000 files are in one directory, which the other site has created.
4. When half of a VM's frames are saved, five of its machines vanish with an unsaved line in their logs. Half of those mounts are killed with their watchdogs, and half stay paused. Five others open their logs and render their remaining frames in a second thread.

No failed call is repeated, and a machine goes on after one. At the end, a new mount reads each confirmed frame and log line back, and `fsck` runs.
CPU, network and disk figures are `/proc` counters of each second. Single calls of the load were timed by a preloaded library, which does not see page faults. Causes of waits are goroutine samples of nodes and mounts.

## The limit

All VMs have 8 cores of an AMD EPYC, and the farm's site has 10 storage nodes and 256 shards. Packets pass through a tunnel in user space, on the VMs' own cores.

| Measured without roamfs | Result | The job needs | Time |
|---|---|---|---|
| Plain TCP from the 10 nodes to the 50 VMs | 7.4 GB/s | 61 GB | **8.2 s** |
| 20 loads at once on a VM, from its disk | 7.8 s on the median VM, 5.7 to 14.4 s | | 7.8 s |
| The link | 127 MB/s, 152 ms | 61 MB | 0.6 s |
| Plain TCP to the nodes | 4.4 GB/s | 31 GB, with the replicas | 7.2 s |
| The nodes' disks | 0.30 to 0.52 GB/s each, 4.0 together | 31 GB | 7.9 s |
| A round trip on the LAN; `fsync` | 3.3 ms, p99 18; 0.9 to 2.6 ms | Two of each per frame | 0.1 s |
| Rendering | | Ten pauses | **20 s** |

The first three overlap, and the saves of different machines overlap with the pauses. So the load needs 8.2 s, and the job **28.3 s**. The 3 s for which a successor waits for a vanished machine's lease are not in that.

## First run: `eb53ffa8`

**The job failed.** It ended after 153 s, which is 5.4 times the limit, but 958 of 975 loads and 1,092 of 10,000 frames had failed with `EHOSTUNREACH` or `SIGBUS`, without a fault. The other 25 machines vanished while they loaded.
All 8,908 confirmed frames and 8,329 log lines were read back, and `fsck` found nothing.

| Phase, in seconds from the start | 50% | 90% | Last | Failed |
|---|---|---|---|---|
| Mounted | 3.4 | 3.8 | 5.4 | 0 |
| Loaded | 72 | 110 | 129 | 958 of 975 |
| First frame saved | 84 | 111 | 133 | 519 of 962 |
| All own frames saved | 120 | 133 | 153 | |
| Vanished | 110 | 114 | 123 | |
| A vanished machine's frames saved | 124 | 135 | 149 | |

| Single request | p50 | p99 | Slowest |
|---|---|---|---|
| `open`, `stat`, `read` of the load | 0.11, 0.003, 0.035 ms | 11, 1.8, 0.7 ms | 65, 65, 16 s |
| A frame's `open`, `close`, `rename` | 120, 76, 190 ms | 19, 3.3, 4.9 s | 52, 15, 50 s |
| A log's `fsync` | 23 ms | 0.58 s | 24 s |
| Opening a vanished machine's log | 3.1 s | 3.4 s | 3.7 s |

| Share of the cores until 90% had saved all | Client VMs | Storage nodes |
|---|---|---|
| Computing | 26% the programs, 22% the mounts | 34% |
| Sending and receiving: the tunnel and kernel threads | 5% | 13% |
| Idle with I/O pending | 4% | 2%; the disk was busy 36% of the time |
| Taken by the VM's host | 15% | 15%, and 44% on one node |
| Idle | 29% | 32% |

A load's main thread ran for 6.6 s and waited for a core for 5.6 s, of a mean of 69 s. It waited for its mount for the rest, and 98% of a mount's waiting calls waited for metadata from a shard.

**Why.** The nodes sent 88 MB/s each, an eighth of what they can. They were busy with messages, in a loop:

1. A replay has loads pending in all shards, 300 per mount on average. For each such shard, the mount sends a heartbeat of its own. Nodes received 780,000 messages a second, and heartbeats were the largest item of their profile.
2. The gateway was one of those nodes. Its round trip rose to 0.4 to 1.3 s, and the link carried 1.5 MB/s from second 10 to 60, although replies were queued at the other site.
3. Up to 110,000 loads per node waited for those replies, as coroutines that the garbage collector scanned.
4. Leaders stepped down 163 times, and nodes were degraded 10 times. Each new leader ended its leases, and the replays loaded them again.

**The last ones** were those whose loads went on. The last tenth ended their loads after 117 s, against 74 s for all, and ten of the 15 surviving machines with a correct load were among them. The early ones had failed.
Once the loads had ended, the directory took at most 310 frames a second, of 500 that were offered.

## Runs between

Single runs, on VMs that differed each time, so the rows do not give each change's own gain. Each ended with all confirmed saves read back, and a clean `fsck`. From here on, the storage nodes were restarted after the shot's first load.

| Code | Machines per VM | Loads: 50%, 90%, last | Failed loads, frames | Job | What limited it |
|---|---|---|---|---|---|
| `92dd5f1d`: the [send gate](send-gate.md), and few repetitions of pending loads | 20 | 125, 145, 168 s | 2, 0 | 189 s | Nodes built 30 GB of responses before they could send them, and a single `open` waited 58 s behind those. Then the VMs' cores: a mount took 30 CPU seconds. |
| That, with the [pacer's change](wan-pacing.md#an-overloaded-gateway) | 20 | 142, 174, 210 s | 762, 15 | Stopped at 219 s | The same. Two nodes with common shards also stalled for 3 s each, while they lost 40 to 65% of their time to their hosts. One had grown to over 5 GB. All but 67 of 2,713 refusals were in their common shards. |
| `96ebca5b` with that change: equal reads share a buffer, and mounts poll less | 8 | 90, 94, 116 s | 1, 0 | 140 s | Nodes stayed at 1.1 GB. For 25 s the pacer held the link at 1 to 14 MB/s. From second 45 to 75, all machines waited for the slowest node. |

**Wrong guesses.** I sized the farm's VMs for the 2.3 CPU seconds that a load takes from a local disk. Through a mount it took 40 on those VMs, so 20 machines on 8 cores measured the VMs. The later runs give each machine one core.
The earlier launch with Go clients had pointed at the nodes' bytes. Those clients replay no working set, so they never showed the flood of heartbeats.

## Last run: `709b94e8`

[farm-launch.md](farm-launch.md) has the later runs.

The 1,000 machines ran on 125 VMs, so each had one core. Measured again on these VMs: 7.1 GB/s from the nodes, 3.2 GB/s to them, 3.9 GB/s of disks, `fsync` in 0.6 to 1.1 ms, a round trip of 2.1 ms,
the link at 129 MB/s, and 3.6 s for eight loads at once from a VM's disk. So the load needs **8.6 s**, and the job **28.7 s**.

**The job took 108 s, which is 3.8 times the limit, and ten of 1,000 loads failed.** Without the 20 s of rendering, it is ten times the limit. No save failed. All 10,000 frames and 9,978 confirmed log lines were read back, and `fsck` found nothing.
The last row of the table above had nearly the same code and took 140 s, so single runs on these VMs differ by a third.

| Phase, in seconds from the start | 50% | 90% | Last | Failed |
|---|---|---|---|---|
| Mounted | 0.4 | 0.5 | 1.0 | 0 |
| Loaded | 60 | 73 | 85 | 10 of 1,000 |
| First frame saved | 63 | 76 | 87 | 0 |
| All own frames saved | 87 | 95 | 108 | 0 |
| Vanished | 77 | 83 | 89 | |
| A vanished machine's frames saved | 90 | 98 | 104 | 0 |

| Single request | p50 | p99 | Slowest |
|---|---|---|---|
| `open`, `stat`, `read` of the load | 0.078, 0.003, 0.022 ms | 3.1, 0.44, 0.56 ms | 4.6, 8.1, 11 s |
| A frame's `open`, `close`, `rename` | 23, 37, 17 ms | 5.2, 0.52, 3.4 s | 6.9, 1.4, 5.3 s |
| A log's `fsync` | 8 ms | 0.10 s | 0.28 s |
| Opening a vanished machine's log | 3.0 s | 3.4 s | 4.5 s |

| Share of the cores until 90% had saved all | Client VMs | Storage nodes |
|---|---|---|
| Computing | 11% the programs, 21% the mounts | 24% |
| Sending and receiving: the tunnel and kernel threads | 3% | 14% |
| Idle with I/O pending | 0% | 3%; the disk was busy 36% of the time |
| Taken by the VM's host | 6% | 8% |
| Idle | 59% | 46% |

**The machines mostly waited.** A load's main thread ran for 5.1 s and waited for a core for 4.0 s, of a mean of 62 s. Of the calls that waited in a mount, 82% waited for file data from a node, and 17% for metadata.

| Seconds | What the loads waited for |
|---|---|
| 0 to 30 | All nodes' backlogs. Each node sent 235 MB/s, a third of plain TCP, on a VM that was two thirds busy. A mount receives 108 MB to read 61, and has up to 500 reads of its replay pending. |
| 30 to 50 | The slowest nodes. By second 40, seven of the ten were nearly idle. One lost 25% of its time to its host, and sent 70 MB/s until 90% had loaded, against about 160 for the others. |
| 50 to 70 | Metadata again. At seconds 48 and 50, two of the nodes that had a backlog were degraded, for their round trips and scheduling delay. Their shards' new leaders ended the leases, and all mounts fetched those again. |

**The failures** were 61 refusals at 11 mounts, all for a leader that had not answered for 4 s. No leader stepped down. One node was among the replicas in 56 of them, and lost up to 35% of its time to its host then. Why only those mounts heard nothing is not established.

**The last ones** had loaded late: after 76 s, against 63 s for all. They were spread over 40 VMs, and their saves were faster than the others'. The three last VMs had lost 14 to 33% of their time to their hosts.

**The saves' p99** has two causes. 293 of the 854 calls over 2 s were on a successor, whose other thread [held the kernel's lock on the directory](farm-directory.md) while it opened the vanished machine's log.
The other 561 all began between seconds 62 and 66, when the first machines vanished and a degraded node recovered. That was not traced. Otherwise the directory took 370 frames a second.

## Past the main job

The same VMs and code, with traffic that it handles badly. Each machine read the scene of `bench launch` with four threads: 184 MB in 3,016 files, which nobody had loaded, and all in the same order.
It then saved five frames without a pause, and appended a line for each to **one log of all machines**. Forty machines saved frames of 32 MiB, and the others of 256 KiB. A quarter vanished.

| | Result | Limit |
|---|---|---|
| Loads: 50%, 90%, last | 104, 113, 115 s; 5 of 972 had refused reads | 26 s |
| A file's read: p99, slowest | 1.6 s, 82 s | |
| A frame: p50, p99 | 0.73, 3.2 s; none failed | |
| An append to the shared log: p50, p99 | 0.85, 9.9 s; at most 370 a second | |
| A node's memory | Up to 7.9 GB | |

All 5,002 confirmed frames and 9,822 log lines were read back, each line once, and `fsck` found nothing. Clients were 78% idle and nodes 48%. At second 50, two nodes had a backlog of 2.7 GB each, and the other eight none.
Their heaps of 3 to 7 GB were not profiled. The shared log stood nearly still for 6 s while most of the machines vanished.

## What stands in the way

In the order of what each costs the last run:

1. **Work does not leave a slow node,** about 20 s, and most of the harder run. [The send gate's journal](send-gate.md#what-stands-in-the-way) has what a redirection needs. These VMs are more uneven than real nodes, but a site has 40 nodes, and waits for its slowest.
2. **A node sends a third of what plain TCP does, and 1.8 times the bytes that are read,** about 20 s.
3. **A node is degraded for being busy,** 10 to 20 s. Every handover of a shard makes 1,000 mounts fetch its leases again.
4. **A mount needs 19 CPU seconds for 158,000 FUSE requests,** of which 56,000 are small reads. With one core per machine, that is the next limit.
5. **The pacer yields to a busy gateway's own queues.** [Its estimate](wan-pacing.md#an-overloaded-gateway) fell to 11 MB/s here, at little cost, and to 0.9 in the run before.

Not run: a site of 40 nodes, and machines that vanish by losing their network, whose kernels would not acknowledge packets.
