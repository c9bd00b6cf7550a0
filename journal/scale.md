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

## Open

- **Reads of an unleased remote directory are not batched.** Each starts its own fetch, with a listing in
  the reply. This is the likely cause of the refusals that remain after a heal. Reads that arrive during a
  fetch could share the next one.
- **Reads from path pins have no lease**, so a site that is cut off sends every path walk to one shard.
- **Idle CPU.** Raft heartbeats, gateway polls and 256 x 5 peer heartbeats each cost a system call and a
  wakeup per message. 2% needs fewer messages, such as one heartbeat per pair of nodes for all their shards.
  On one machine the aligned heartbeats of all six sites coincide, which may be the p99 of 38 ms there. A
  phase per site was not tried.
- **The first miss of a directory brings up to 2 MiB of its files**, also for a client that opens five files a
  second. With 333 clients on one VM that filled its network at 100 to 130 MB/s. It is now limited to mounts that miss in quick
  succession ([prefetch](prefetch.md)); that load was not run again.
- **A miss takes 10 ms and more under load.** The tunnels, the generators and the nodes were not separated.
- **Cold read over real TCP.** A loss of 0.1% cost 2% in one pair of runs.
  A later cluster (2 sites, `cce2b31`) needed 14.6 to 21.1 s, where 16 plain TCP connections needed 8.2 s.
  The first guess was the pacer, misled by the tunnel's jitter: with its target delay at 200 ms instead of 8,
  the read took 22.3 s against 18.7 s, and the sender was mostly waiting for requests. The second was the
  prefetch window, which did shrink to 23 MiB: fixed at 96 MiB it gave 18.2 s against 18.3 s. The reader
  itself ran at about 55 MB/s, even once everything was at its site. Plain TCP inside that site needed 4.5 s,
  5.7 s and over 11 s from its three nodes, and each byte crosses a LAN up to three times. The credit
  follows the reader, so a slow LAN also leaves the link idle.

## Runs that failed

- **Scaling from 18 and 60 nodes.** One generator ran on each storage VM. With 240 of them, `--create` did not
  finish in its 30 s, probably because all make directories in one remote parent. With 60, one site did not
  start. Both then read files that did not exist, so their figures are void. 18 nodes reached 85,000 opens/s
  at a hit rate of 76%, with the generators on the same 2 cores.
- **A directory of a million entries.** 439,658 creates were refused during the silence of shard 0 above, and
  the program did not repeat them. It ran beside the first six minutes of the ten-minute run.
- The first run on the large cluster started all clients at the full rate. Within 15 s, 2,773 operations were
  refused and five saves failed with `EIO`, because their writers were fenced. Later runs begin at a lower rate.
