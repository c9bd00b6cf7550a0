# The farm's launch, after its feedback loops

## Questions

[The last run at full size](where-the-time-goes.md#last-run-709b94e8) loaded in 85 s against a limit of 8.6 s, and ten loads failed. A site of ten nodes on five cores reproduces that collapse with 100 Go clients:
`98785e34` takes 50 s there, and 67 loads fail. The changes were developed on that set-up. It leaves three questions, which need separate machines:

1. With 1,000 real mounts, whose queues at each shard are ten times as long, does any load or save fail, and when does the last load end?
2. Which resource binds then: the nodes' links, their CPU time, or the machines' own cores? One machine has no link per node, and only the cores for eight real loads.
3. Does any save take over 4 s while 250 machines vanish, some by losing their network?

The smallest cluster with one core per machine is that of the last run: 125 hosts of 8 cores, 10 storage nodes and the 3 that own the shot.

A run on slower VMs raised a fourth question: why does one node send its Load replies at a fifth of the others' rate? That needed the nodes' own links and 1,000 clients, but no mounts, so 25 hosts of Go clients answered it.

## The changes

The Go clients replay one real load's trace with a mount's sessions, sockets and prefetcher. These are single runs of 100 at a cold site, on cores that other work shared, and each row includes those above it.

| Change | Last load | Failed | Node CPU per client | Leases | MB per client |
|---|---|---|---|---|---|
| `98785e34`, three runs | 45 to 54 s | 0 to 67 | 1.9 to 2.4 s | 19,000 to 23,000 | 129 to 151 |
| [A busy node is not the WAN](false-stalls.md) | 29 s | 12 | 1.0 s | 3,700 | 87 |
| [Pages of 512 bytes, and fewer Loads](replay-requests.md) | 32 s | 0 | 0.80 s | 3,800 | 71 |
| [Batches](batched-reads.md) and [lanes](prefetch-lanes.md) | 15 s | 0 | 0.52 s | 3,700 | 71 |
| [Enrollments](registry-batches.md), [leases](cold-site-leases.md), and pages that a late Load no longer drops | 9 to 13 s | 0 | 0.29 to 0.42 s | 3,700 | 70 |

Those files have the single changes, as do [saturated-mounts.md](saturated-mounts.md) and [farm-saves.md](farm-saves.md). The bytes include the copies between nodes.

## All runs at full size

The job and its set-up are those of [where-the-time-goes.md](where-the-time-goes.md#the-job), with the trash on. A third of the 250 vanishing machines now lose their network.
The owner's site has loaded the shot once, the farm's site is cold, and all nodes restarted 20 s to 3 minutes before the launch. Each set of VMs was new, and their speeds differ much.

| VMs | Plain TCP | Limit: load, job | Commit | Loads: 50%, 90%, last | Job | Slowest frame | Nodes' time lost to hosts |
|---|---|---|---|---|---|---|---|
| Earlier | 7.1 GB/s | 8.6, 28.7 s | `709b94e8` | 60, 73, 85 s; **10 failed** | 108 s | 6.9 s (one call) | 8% |
| First | 8.2 GB/s | 7.4, 27.5 s | `cef6f777` (a) | 19, 23, 36 s | 60 s | 3.2 s | 12% |
| | | | `cef6f777` (b) | 19, 22, 33 s | 59 s | 3.95 s | 8% |
| Second | 4.9 GB/s | 12.6, 32.7 s | `aba72448` | 35, 41, 61 s | 84 s | 2.1 s | 18% |
| Third | 5.3 GB/s | 11.6, 31.7 s | `827195a9` | 20, 23, 73 s | 102 s | 1.7 s | 10% |
| | | | `827195a9` | 21, 24, 36 s | 60 s | 1.6 s | 15% |
| | | | `827195a9`, each machine pinned to a core | 21, 23, 48 s | 71 s | 3.7 s | 22% |

(a) Its start signal came 2.8 s late, which is subtracted. (b) The measurement of plain TCP had just degraded three nodes.

**No load or save failed in these six runs,** and each confirmed frame and log line was read back through new mounts. `fsck` ran after the last run of the first and third set, and found nothing. The old program did not run on these VMs.
In one more run on the second set, an error in my script ended all loads at once. Its 1,000 machines then saved in step: the job took 35 s, a frame 0.37 s at the median and at most 2.7 s, and no save failed.

## Where the time goes: `827195a9`

The limit of the loads is 61 GB at the rate of plain TCP, which was measured once, after the runs. Eight loads at once from a VM's disk took 3.1 s on the median VM, 4.4 s at the 90th percentile, and 9.8 s on the slowest.
The job adds 20 s of rendering. Each cell has the two runs without pinning.

| Phase, in seconds from the start | 50% | 90% | Last |
|---|---|---|---|
| Mounted | 1.4, 1.0 | 2.2, 1.0 | 2.3, 1.4 |
| Loaded | 19.8, 21.1 | 23.1, 24.0 | 73.1, 35.6 |
| Vanished | 32.0, 32.9 | 35.2, 35.3 | 80.7, 41.8 |
| All own frames saved | 41.6, 42.8 | 45.5, 45.8 | 90.9, 57.6 |
| A vanished machine's frames saved | 45.3, 46.1 | 48.8, 50.1 | 102.5, 59.8 |

So half of the loads end within 1.8 times the limit, 90% within 2.1 times, and the last at 6.3 and 3.1 times. The job takes 3.2 and 1.9 times its limit. **Both targets are missed.**

| Single request | p50 | p99 | Slowest |
|---|---|---|---|
| A frame's `open` | 31, 28 ms | 0.26, 0.14 s | 1.2, 1.2 s |
| Its `close` | 53, 50 ms | 0.41, 0.18 s | 1.4, 0.27 s |
| Its `rename` | 30, 26 ms | 0.24, 0.13 s | 1.2, 0.41 s |
| A log's `fsync` | 18, 16 ms | 0.11, 0.09 s | 0.27, 0.16 s |
| Opening a log, of which a fifth are a vanished machine's | 43, 30 ms | 3.1, 3.1 s | 3.3, 3.2 s |

The load's single calls were not timed. Its phases took, at the median: the stage 8.5 and 9.0 s, attributes 0.7 and 0.6, frame caches 2.4 and 4.1, tile names 2.1 and 1.4, textures 3.3 and 3.8.

| Share of the cores until 90% had loaded | Client VMs | Storage nodes |
|---|---|---|
| Computing | 30 and 29% the programs, 27 and 28% the mounts | 24, 25% |
| Sending and receiving: the tunnel and kernel threads | 3, 3% | 13, 13% |
| Other processes of the VM | 2, 2% | 6, 7% |
| Idle with I/O pending | 1, 3% | 1, 1%; the disk was busy 15 and 20% of the time |
| Taken by the VM's host | 10, 10% | 10, 15% |
| Idle | 27, 27% | 49, 41% |

Until 90% had saved all, the client VMs were 57 and 55% idle, and the nodes 52 and 47%. A load's main thread ran for 4.0 and 3.8 s and waited for a core for 3.1 and 2.7 s, of a mean of 19 and 21 s.
Of the calls that waited in 25 sampled mounts, 57 and 42% waited for file data, and 40 and 56% for metadata, mostly in the first 10 s. No leader stepped down during a job, and no node used over 1 GB in its first 40 s.

| For one mount | Before | Now | Target |
|---|---|---|---|
| Leases | 12,900 to 22,600 | 3,900, 4,600 | 4,500 |
| Guessed Loads, in 25 mounts | 3,000 to 6,400 | 17, 44 | 100 |
| Bytes received, with packet headers | 108 MB | 68, 72 MB | 65 |
| The nodes' CPU time, in the first 19 s | 1.2 to 1.6 s | 0.40, 0.43 s | 0.3 |
| CPU time of the mount and its program | 15 s on one machine; the mount alone 19 s on VMs | 6.3 + 7.7 s, 6.7 + 7.7 s; pinned 4.6 + 3.8 s | 7.5 |

**The last ones** were on slow VMs. In the first run, all eight loads of one VM took 63 to 73 s and all others at most 37. That VM lost 60% of its time to its host, and is the one that needs 9.8 s from its disk.
In the second, the last three VMs lost 35 to 49%, and were 10 to 17% idle. A host's last machines also vanish late, and the job ends 24 to 29 s after the last load.

## What stands in the way

1. **A load costs four to five times the CPU time of a local one,** so a VM that is three times slower than the median cannot finish within twice the limit. The programs cause 143,000 FUSE requests, and
   [their wake-ups across cores](saturated-mounts.md#what-stands-in-the-way) take a third of the time. OpenUSD's threads also spin while one of them waits: 7.7 s against 3.8 pinned. Fewer requests need exact cached reads.
2. **The links bound the median.** With pinned machines, the VMs were 47% idle and the median was the same. The last bytes arrive after 17 to 19 s, where 70 GB need 13 s.
   The nodes send 30 MB/s in the first 2 s, while mounts start, shake hands and fetch the set, and 220 to 400 MB/s until second 8. Each node's tunnel then uses 0.9 of a core.
3. **Metadata cannot leave a slow node.** Each shard's Load replies are 27 MB. A node was degraded in most runs, and its four successors then have a quarter more. Relays for those Loads were not tried.
4. **The program needs 35 of the 56 MB in its first fifth,** so about 5 s of its CPU time follow most of the transfer instead of overlapping it.
5. **The job has 23 s after a load,** with the 3 s that a successor waits for a vanished machine's log. The target of 1.5 times the limit leaves the last load 24 s.

## Wrong guesses

- On the second set I first blamed the VMs, whose links were 40% slower. But the median had nearly doubled, and the code had two causes: [two nodes got all leaderships](cold-site-leases.md) of two degraded ones,
  and [the send gate drained](prefetch-lanes.md#drains-after-every-halving-cost-a-quarter-of-the-link) after each pause of its VM. With both changes, the third set's median was 1.8 times its limit, against 2.8. They were not run separately.
- Measuring plain TCP just before a run degrades nodes for their packet loss. It now follows the runs.

## Cost elsewhere

`roamfs bench regression` compared the gate's last change and all before it with `98785e34` on an idle machine of 32 cores. The ratios of its measurements were 0.29 to 1.17.
Those above 1.10 were `mount/streams/cold` (1.17), `mount/mappings/small-stores` (1.13) and `mount/overwrites/unlink-4k` (1.12), each with overlapping ranges of three rounds. [replay-requests.md](replay-requests.md#a-lone-machine) has scenebench's cases.

Its scenes were then compared again, `e8c9515e` and `0f9b9ec3` alternately. The host took 7 to 185 CPU seconds from the old program's runs and 194 to 226 from the new one's, so they neither show nor exclude a small loss.

| Seconds | `scene_unseen` | `scene_handover` | `scene_sibling` | `scene_warm` | `generate_library` |
|---|---|---|---|---|---|
| `e8c9515e` | 2.96, 3.09, 3.97 | 2.84, 2.42, 3.03 | 2.78, 2.79, 2.93 | 2.12, 1.59, 3.61 | 34, 34, 42 |
| `0f9b9ec3` | 3.76, 3.37, 3.22 | 2.58, 2.80, 2.93 | 2.47, 2.75, 2.98 | 1.71, 1.78, 1.86 | 44, 45, 44 |

A handover's WAN traffic fell from 85 to 69 MB.

Not run: a site of 40 nodes, the harder job with an unseen scene and one shared log, and a node's failure during a launch of 1,000 mounts.
