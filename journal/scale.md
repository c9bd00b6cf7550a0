# Scale

Figures and hardware are in `docs/scale.md`. All runs here are single runs on shared VMs, and several
changes went in together, so most gains are not separated.

## Bottlenecks, in the order found

| Symptom | Cause | Change | After |
|---|---|---|---|
| 333 clients per site on 3 nodes: p50 of 3 to 14 s and thousands of refusals, for the whole run | Every client's prefetcher walked the library that its site had already cached (60% of a node's CPU in `serveWarm`). Requests were repeated after 250 ms while their replies were queued. | Listing and scatter guesses need a recent WAN miss of that mount (`isSiteWarm`). A request is repeated only after a later one was answered. | With 1 KiB files the old code had a p99 of 10 to 1,340 ms in the second stage, and the new one 7 to 11 ms and no refusal. Smaller files alone had already ended the collapse. 8 KiB files were not run again. |
| 4,000 clients: p99 34 ms at 20,000 opens/s, 130 ms at 100,000 | Prefetch requests kept sessions with shards alive, and all clients' heartbeats had the same phase | `Warm` does not count as use; random phase | 16 and 19 ms, together with `GOGC=300` in the generators |
| Local saves took 180 ms | Other sites held leases from guesses below the common parent | A directory with a child created at this site is a boundary for guesses | No gain at first: the owner's push and the first listing still take leases. The median fell to 62 ms in the second minute and to 29 ms in the fifth. The old code was not run that long. |
| A `mkdir` in the root silenced one site's shard 0 for 10 s | Thousands of reads waited for the root, and each reply woke all of them | At most 32 reads watch a fragment; the others wait for their own fetch | In the simulator with 666 clients and three mkdirs, p99 went from 1.9 to 0.86 s |
| A cut at peak load made tokyo refuse its own files, until long after the heal | Each read from a path pin asked all 256 shards. Also, each message ran all overdue polls, which cannot end once a round of polls takes longer than their interval. Both were found by reading, not by a profile. | Reads of one name share the search. One `Scheduler.Run` takes at most 16 timeouts. | No refusal of local files. The simulator, with 16 shards and two sites, shows no refusal with either version. |
| An idle node took 9.7% of a core, a gateway up to 42% | Each shard sent its peer heartbeats at its own phase | All shards wake at the same wall time | 6.4 to 6.7% and 18% (three runs each, between `c163f91` and `fcd345d`) |
| A site that was cut off sent every path walk to the shards of its top directories | Reads from path pins had no lease | A mount keeps a pin under a lease with its own site's horizon. The entry needs no lease of its own: the lease on the child proves the link. A lease on the entry would have needed recalls between shards. | Simulator, 666 clients, 32,000 operations/s: 62,000 misses/s in the stage with the cut before, 8,300 after; local p50 288 ms before, 1.3 ms after (one run each, busy machine) |
| Four shards answered nothing for 30 s after a heal, on 22 VMs, with only 250 operations/s on them | Each lookup of another name in a pinned directory asked all 256 shards. A release leaves a pin, so this hit the directories that had just moved. The calls were repeated, and their replies starved the heartbeats. The simulator had not shown it, because its run had no moves. Sharing the search per name, the earlier fix, was not enough. | One search at a time per leader, for all waiting names, and 200 ms of pause after a failed one | No such refusal on the same VMs, and their history passed. On 240 nodes, refusals ended with the heal. |
| All clients starting at the full rate were refused and fenced | Seconds of guessed files queued in front of heartbeats and probes on shared connections | At most 128 MiB of extras are requested per connection; further reads ask for none. A second connection for large replies was rejected: the resend rule relies on one order. | Simulator: slowest cold open 7.8 s before, 3.4 s after, with no refusal in either. 240 nodes: no refusal or fence, together with smaller first misses (`964d473`). |
| An idle node took 6.5% of a core | Wake-ups and system calls; the protocol code was under a fifth of the profile | Heartbeats and their replies wait 1 ms per hop, and 20 ms at a mount, to share a packet. The timers of a process have one phase. Each site has its own phase for peer heartbeats. The clock and the sockets bypass the scheduler (`ddcb5e9`, `1ddbbd5`). No interval changed. | 6.8 to 7.6% before (`371c5c7`) and 3.8% after (`d57b19d`), alternating, three runs each; 1,500 and 630 context switches/s. Through 24 mounts, p99 was 42 to 83 ms before and 11 to 83 ms after, and p99 of the library with empty caches 2.3 to 16 s and 1.7 to 3.7 s. A generator with 167 clients and 10 nodes sends its 15,000 heartbeats/s in about 2,000 packets/s. |
| Creates in one directory fell from 2,200/s to 370/s after 524,288 files | The full lease table evicted the oldest half, with the directory's lease, and a listing that large is not fetched again. Wrong guesses: the mount's full cache, and the size of the recall. Neither showed with the limits scaled down, because a small listing is fetched again. | Leases on files are evicted first | 2,400 to 2,800/s up to a million |
| A new leader on a starved node was silent for seconds | It repeated its reset to 667 mounts every 100 ms (found by reading) | The interval is 1 ms per holder that has not answered | Not separated from the change to nodes of 2 cores |

## Open

- **One `close` hung for at least 5.6 s before the cut** of the last large run, with one node down per site. It wrote a few
  bytes to a file with extents, whose directory was being moved between sites. The mount answered its probes. 3,948 such
  writes in the simulator, with 10 nodes per site, one of them dead, and moves, took at most 2.2 s.
- **Idle CPU** and the load on one machine are in `idle-cost.md`.
- **A path through a remote directory that keeps changing costs WAN round trips**, also to a site's own files. This,
  and no stall, is why many generators created slowly: 120 of them took 4 s with one file each and 15 s with 300. Pins
  could answer such walks, but their times would be stale outside a cut. The generators now make their two roots together.
- **Leases lapse for a moment at a cut and at a heal**, and all walks then reach one shard: about 1 s of latency.
- **A miss takes 5 to 10 ms at p99 on the VMs**, whose round trip is 2 to 3 ms. On one busy machine, one such generator had a p99 of 2.3 to
  2.6 ms.
- **Cold read over real TCP.** Between network namespaces with an MTU of 1,500, a loss of 0.1% costs the read 60% and
  plain TCP 10%. `wan-pacing.md` has the profile and the fixes. On VMs with an MTU of 60,000 it had cost 2% in one pair of runs.
  A later cluster (2 sites, `cce2b31`) needed 14.6 to 21.1 s, where 16 plain TCP connections needed 8.2 s.
  The first guess was the pacer, misled by the tunnel's jitter: with its target delay at 200 ms instead of 8,
  the read took 22.3 s against 18.7 s, and the sender was mostly waiting for requests. The second was the
  prefetch window, which did shrink to 23 MiB: fixed at 96 MiB it gave 18.2 s against 18.3 s. The reader
  itself ran at about 55 MB/s, even once everything was at its site. Plain TCP inside that site needed 4.5 s,
  5.7 s and over 11 s from its three nodes, and each byte crosses a LAN up to three times. The credit
  follows the reader, so a slow LAN also leaves the link idle.

## Runs that failed

- **Storage VMs of one core**, chosen to afford ten minutes. 22 of them had worked. With 252, an idle VM used 26% of
  its core, and a loaded one lost 10 to 33% to its host and as much again to the tunnel. The run was ended early and repeated with 2 cores,
  and the budget then allowed only 135 s.
- **Scaling from 18 and 60 nodes**, three times. Twice, 240 generators on the storage VMs did not finish `--create`
  and read files that did not exist. The third time 24 generators created the files, and 240 nodes gave a valid
  figure, but no budget was left for the smaller sizes or for another cold read on VMs.
- **The last history** was to end 11 s after the heal, but the faults came 11 s late.
- The first run on the large cluster started all clients at the full rate. Within 15 s, 2,773 operations were
  refused and five saves failed with `EIO`, because their writers were fenced.
