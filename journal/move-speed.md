# The speed of moves

## Problem
At 150 ms, a move took 360 to 4,700 small files a second, and a move or one reader 1.8 Gbit/s of a link of 10 Gbit/s. The targets are 10,000 files
a second and 80% of the link or of the disks.

## Small files
Single runs of `roamfs bench moves --scale 0.2` on three shared cores, with 16 shards. The first two changes were measured together.

| Case | Before | Walk at the owner, and peak window |
|---|---|---|
| `move-tree`: 281 entries | 1.61 s | 1.24 s |
| `move-small`: 21,111 entries in 1,111 directories | 12.8 s, 21.2 CPU-s | 7.1 s, 15.0 CPU-s |
| `move-directory`: 4,000 files | 10.0 s | 4.0 s |

**The window.** It was a thirteenth of the remaining backlog, so the backlog fell by a factor of e in 13 round trips: 76 for 20,000 files in one shard. It now
keeps a sixteenth of the peak. A thirteenth of the peak was rejected by arithmetic: `split-ownership` may cut after a third of its handoffs, which would put 11.5% of the rest at risk.
With a sixteenth, its rounds `site`, `sources` and `destinations` left 94.7%, 95.2% and 96.3% usable in one run.

A cut strands what was released during one round trip, so the share at risk fixes the least duration: about 16 round trips, whatever the size.
Pipelining the batches cannot change that, and was not built. A move of fewer than 24,000 files therefore cannot reach 10,000 a second at 150 ms.

**The walk.** A mount listed a directory and then inspected its children, two round trips for each level, in each of two or three passes. The owner's site now
does that between its own shards, for up to 4,096 fragments. The first version filled the reply breadth first, and so ended with
thousands of directories that each cost a request. Ending it above the first level of more than 256 directories took `chmod-tree` from 6.8 to 4.5 CPU-s.

**Files of 100 KB.** Three requests of 512 files each were staged at once, in each shard, and the nodes interleave them. All files were thus ready at the end
of the transfer, and the 13 round trips of releases followed it. A request now has as many files as one release takes: 5,000 files took 7.2 s instead of 8.8 s.

**Not built: one window for the shards of a site.** Each shard has its own part of the 192 fragments, so one directory of 150 files takes 13 round trips
with 16 shards, although the site's limit would admit it at once. A broker in one shard would need reservations, because the first reports of a large
move look like a small one. By arithmetic, those would put 12.8% of 3,000 handoffs at risk for one round trip.

## Bytes
Each node's window was 64 MiB. It is now four times what arrives in one round trip of the gateway's probes.

| Source of the size | Result |
|---|---|
| The sender's estimate of the link | Not built. Only shards get it, and each node would allocate for the whole link even if its disk is slow. |
| Delivered bytes times the least latency of the fetches | Not built. That latency includes the queue which the window itself builds, so the window would grow to its limit. |
| Delivered bytes times the probes' round trip (chosen) | It needs no message, and stays at 64 MiB up to 1 Gbit/s. |

That alone gained nothing. On an idle VM of 32 cores with a link of 10 Gbit/s, 2 GiB moved at 1.2 to 1.5 Gbit/s and were read at 1.6 Gbit/s.

The first guess was the pacer's ramp from its initial 1 Gbit/s. Three cores cannot carry more than that, so the test scaled both down: an initial rate of 70 Mbit/s on a link of 700.
The estimate was right after 1.3 s, so that guess was wrong. But the reader stayed at 373 Mbit/s: a mount got estimates only with metadata, and kept
the one from its `open`. With a refresh during long reads, those 512 MiB took 8.4 s instead of 11.5 s. On the idle VM, the reader of 2 GiB rose from 1.6 to 3.9 Gbit/s, in one run each.
The ramps of the pacer and of the read-ahead are part of its 4.4 s.

The cause for moves is not established. A moved byte costs about 20 CPU-s per GB over all six nodes, in five TLS hops, checksums and four writes, of which that to the site cache is
discarded at once. All its replicas share one disk in a simulation, and each node writes moved extents through one lane, to protect saves. [bulk-path.md](bulk-path.md) has the causes.
