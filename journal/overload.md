# Overload

## Problem

A call must never be refused for being slow. On VMs that left a node a fifth of a core, 0.4% of the calls of a cold start
were refused, a live writer was fenced, and a failover made four sites refuse for 20 s (`579eae3`). Nodes of 2 cores refused 3 of
4 million opens past saturation. Two loads on one busy machine reproduced both failures. Its speed varied by a factor of 2
between runs, so the counts of failures say more than the rates. Each row below is one run, unless it says otherwise.

## Starved nodes

Nine nodes share one core; [scale.md](scale.md#past-saturation) has the load. The counts are those of the local opens of three stages of 10 s.

| Step | Reason | Refused | Fences |
|---|---|---|---|
| Before (`b1f9a58`) | | 3,085 | 13 |
| Time slices per priority, own queues for heartbeats and probes, one queued copy per request, `CODE_PENDING` for a queued request of a shard | A round took 128 reads and 128 heartbeats, whatever they cost. Heartbeats overtake reads, so their answers made mounts repeat every queued read each second, and each copy was served. | 6,233 | 0 |
| Reads that are woken together yield. Heartbeats and reads wait for the leader lease in the mailbox. A shard yields its processor every 0.5 ms. | A log of slow rounds showed single events of 1 to 3 s: a batch of roster entries, or the reply to a fetch, ran hundreds of reads. It also showed heartbeats that were dropped because Raft's goroutines had waited until the leader lease lapsed. | 0 | 0 |
| A read that was queued for 100 ms gets no extras | They are most of a reply's cost | 0 | 0 |

I had expected the first step to suffice. The parts of a step were not measured separately. The last step raised the opens
per second of the second stage from 4,400 to 6,000 with files of 1 KiB, and from 2,900 to 8,700 with files of 8 KiB. There the slowest
open fell from 64 to 32 s, and the largest node from 514 to 264 MiB.

A longer run with caches of 1 MiB still refused 2,229 local opens in eight stages, at the sites where the library is remote. Hundreds of
`Warm` requests waited there, and did not yield. With that changed (`f7ec9eb`), runs of three and of eight stages refused none.

The mailbox has a cost. `BenchmarkRead` with 256 reads in flight took 11.3 to 13.4 µs per read before and 14.2 to 16.0 µs after, in three alternating
runs. With the index of queued requests built only after 50 ms of waiting, four more gave 13.2 to 14.8 and 14.4 to 17.9 µs.
Without the yield of the processor it was no faster. One read at a time is unchanged.

A limit on the requests in progress was not built. It would have to be near 32 to keep such an event under a second, and
during a cut that many requests wait for the other side.

## A saturated client process

`bench opens` with 600 clients in one process and 30 nodes, all on 6 cores, offered 220,000 operations a second, about ten times
what completed. The counts are those of the local opens of two stages of 10 s.

| Step | Reason | Refused | Fences |
|---|---|---|---|
| Before (`1218a30`), three runs | Timestamps showed that heartbeats reached a shard in under 1 s, but their replies took up to 8 s to be read | 5,065 to 26,412 | 34 to 54 |
| A second connection for heartbeats and probes. No search for a leader that is connected. A peer whose bytes are unread is not silent. Two runs. | The replies waited behind those of reads. The search tripled the heartbeats of a slow shard. | 222, 447 | 21, 23 |
| Calls wait while the run queue takes over 50 ms. Three runs. | With 9,000 runnable goroutines, a reader waited up to 2.5 s for each turn | 0 to 1,352 | 0 to 2 |
| Each path component waits, from 20 ms. Unread bytes postpone a refusal. Two runs. | One reply wakes many calls in the middle of their paths | 0 | 0 |

The second connection had been rejected once, because a request is repeated only after a later message on its connection
was answered. An overdue request now causes one such message per heartbeat interval. A probe goes over both connections: the fast copy
alone could overtake the reply that grants the write lease, and a contended write would wait 250 ms for the next probe.
The cost is one more connection per mount and node.

## All machines short of CPU

`bench split-ownership --handoffs 64 --rounds destinations` runs 18 nodes, 6 mounts and the emulator on a VM of 2 cores. At 37e32e0 one run
never saw all links up: it logged 4,132 route changes in the minute after its start. Another still refused calls a minute after the heal.
In a profile after the heal, TLS handshakes took 21% of the samples and TCP connects 5%, besides the emulator's share.
[wan-pacing.md](wan-pacing.md) had dismissed them after one profile with 3.5%.

The loop: a session that is silent for 1.5 s closes. Its successor needs 19 handshakes, and the first of them is attempted every 250 ms for
5 s, so up to 20 run at once. After 0.7 s of silence the gateway also dropped all messages, heartbeats included, although the session was open.

| Option | Result |
|---|---|
| Longer fixed timeouts | Not built. They delay every failover on a healthy machine. |
| Double the timeout after each needless reconnection | Not built. A flapping link looks the same. |
| Stretch the refusal timeout too | Not built. A starved site cannot tell a cut from a backlog, and P3 must hold in both. |
| **Stretch only the timeouts whose expiry costs CPU time, by the lateness of the process's own timer** | Built (`clock.StarvationMeter`). It is 0 on a healthy machine. |

Each cell is one run on one of two VMs: the route changes, and the time from the heal until all files serve. The VMs' speed varied.
The parts of a step were not measured separately.

| Step | Slower VM | Faster VM |
|---|---|---|
| Before | 4,132, failed | 1,873, failed; 651, 17 s |
| The allowance for connections, handshakes, redials and elections. Four attempts at a time. A suspect session as the last route. | 956, 530 and 501, all failed | 327, 8.7 s; 399, 8.9 s; 320, 12 s |
| Cheaper cache records ([pointer-repair.md](pointer-repair.md)), and the scenario without its limit of 1,000 retries a second | 565 and 1,060, failed; 628, 16 s | 530, 14 s; 324, 8.8 s; 482, 14 s |
| The allowance for repeated requests, and hints before stored pointers | 359, 9.7 s; 405, 17 s; 615, 13 s | 432, 11 s; 303, 9.2 s; 215, 5.1 s |

With all profiles of its test on 2 cores, `bench promises` had 267 violations before, 100 after the first step and 2 at the third, both calls of 10.4 and 10.6 s on contended
files. Three runs at fb2794d had 40, 121 and 8: long calls, and refusals, in the first run those after a site's restart. So the test still runs only `general` below 8 cores.

`TestBenchHandoverWithBackgroundLoad` then still had one refusal in 11 runs on 2 cores. It named a silence of 4.8 s on a working link, so the refusing leader had probably
stalled itself, and its second to resume was too short. That second now grows by up to 2 s of the allowance. The cause is inferred, not traced. The next 24 runs passed.

Still open on 2 cores: the rounds of `split-ownership` with six sites saturate a slow VM for long enough that a shard stays silent for 4 s. At 3fcbd97, `sources` failed twice on one VM, with
such a refusal and with one after 5.03 s. All nine rounds had passed three times on another. One run of `general` refused calls for 0.4 s when a wiped node left a shard without a leader for 4 s.

## Full caches

A mount trimmed the cache of each shard by the same share. With 256 shards, the root is often alone in its shard, so it was
evicted at every tick. It now evicts by age over all shards. With one site of 40 nodes and 5,000 opens a second, the misses fell from
6,390 to 4,338 a second, and the requests at the busiest node from 271 to 182.

## Open

- **Heartbeats set the floor.** With 18 nodes on one core and 64,000 heartbeats a second, Raft leaders lost their majorities, and calls were
  refused and writers fenced (`63e6436`). A node needs about a tenth of a core for 3,500 heartbeats a second and a useful share of requests.
  One heartbeat per mount and node, instead of per shard, would lower that. It was not built.
- **A busy fragment loads one node.** With one shot of Zipf popularity per site, the busiest of 240 nodes gets 1.8 to 1.9 times the mean of the
  requests. Leaders are balanced by count, not by load.
- **A client process whose goroutines do not run for 3 s is still fenced.** The Go client holds back only its own lookups.
  That is the probable cause of one lost save in `bench peak-faults` on a saturated machine. It was not traced.
