# A launch in the shards: enrollments, and what else grows with the mounts

## Problem

A leader may grant a lease only to a mount that its successor will find in the log. Each mount therefore enrolled in each shard with one entry, and left with two more.
A scene uses nearly all 256 shards, so a launch of 1,000 mounts wrote 256,000 entries in its first seconds. They were 10 to 19% of the nodes' CPU time, and each took the one mutex of Raft's core.

**The limit.** A mount needs about 290 Loads with 3,700 leases and 7 MB. At 20 us to serve a Load, 35 us to send its reply and 1.5 ms per MB, that is 26 ms of a node's core, or 0.35 s for 1,000 mounts on 74 cores.
Enrollments should add only their rows, 3 ms per mount, and no wait.

## Options

| Option | Result |
|---|---|
| **One entry for all changes that arrive during a commit,** and 50 ms between entries unless a call waits | Kept. It removes the CPU time, but each first request still waits for a commit. |
| Enroll each mount in all shards when it connects | Not built. Each command and each short-lived client would write to 256 logs, and a farm that stays mounted between jobs gains nothing. |
| One entry that stands for any mount | Designed, not built. A successor could ask nobody, so each failover or handover during a launch would stop the shard's changes for 3 s, and its orphans for 90 s. |
| One registry per node or site | Not built. A new leader would wait for all mounts of the site at all times, and depend on a second Raft group. |
| **During a launch, one row that lists the mounts which are connected and not enrolled** | Kept. These *candidates* get leases at once. Their own rows follow twice a second, or before a mutation, an exit report or a search for references needs them. |

A successor takes each candidate for an enrolled holder, and logs it as one. Resets, expiry and removal then need no new rule. Enrolled mounts are never listed, so a hung one keeps its [summary](lease-summaries.md).
Each shard decides by itself, after 8 new mounts within 2 s. The first mounts still wait for a commit, but they are not the ones that end last.

## What each step gained

The cores were shared with other work, and each figure is one run. Trust the counts.

**A sixteenth of the shards with all 1,000 mounts.** Go sessions walk a path and load 229 fragments of a site at 150 ms, within 3 s. Three nodes with 16 shards share one core, and the sessions another.

| | Entries applied, on all replicas | Nodes' CPU time | Last load |
|---|---|---|---|
| Before | 56,530, 55,622, 53,691 | 14.0, 13.9, 11.8 s | 15.6, 17.1, 14.4 s |
| Batches | 8,825, 6,993, 6,294 | 12.8, 10.7, 6.9 s | 14.1, 11.9, 7.7 s |
| Candidates too, and the other changes of that hour | 2,181, 2,142 | 6.2, 6.8 s | 7.3, 7.8 s |

In each run the mounts were told of 423,850 bytes on the WAN, the size of one copy.

**100 clients that replay the real scene at a cold site,** with ten nodes on five cores. Other changes landed between the two runs, so only the enrollments' own figures compare.

| | Requests that waited for an enrollment | Commits of the registry | Entries applied per mount |
|---|---|---|---|
| Batches | 27,600 | 11,600 | 546 |
| Candidates too | 7,400 | 2,500 | 132 |

**Wrong guess.** I took batches for the whole fix, since a commit takes 3 ms. A trace of the saturated nodes showed 0.1 s on average and up to 2 s: a commit passes the run queues of two nodes five times.
A late mount paid that for each directory of its path, 5.4 s before its first open. With simultaneous mounts and the other changes of that hour, it was 1.0 to 1.5 s.

## Other work that grew with the mounts

| Found by reading | Change | Gain |
|---|---|---|
| 250 vanished mounts left each shard with 500 entries, and had a task each for 90 s | The same batches, and one task for the mounts of a batch | At most 20 entries per phase for 200 mounts, in the simulation |
| After each acknowledgement, a waiting change searched all holders for the latest deadline | The table caches the latest recall | 11.4 to 0.9 ms for the leases and the recall of 1,000 mounts: `BenchmarkRecallOfAFarm` |
| The one Load of each mount made a shard hot, which 100 clients never do. Its later requests would go to a new relay, with a heartbeat of their own for as long as they used its leases. | A mount's first reply in a shard does not count | Shown only in the simulation |
| A call's read waited in one queue with the Loads of all mounts | Loads of a replay have their own priority | Not measured by itself |
| All mounts that waited for a working set were answered in one step of the leader | Each yields | Not measured |

## At full size

With the changes above, 1,000 machines at a cold site cost each node about 1,000 applied entries in the first 7 s, where each enrollment alone would have been 77,000.
Shards, Raft and heartbeats had about 60 ms of the nodes' profiles per mount, and the nodes were 45% idle. Yet 220 Loads per mount were pending until second 5.

**Wrong guess.** I looked for a queue in the shards. The dumps showed 25,000 Loads per node that waited for one WAN reply per shard. Those 7 MB were queued on the link among 56 MB of pages, in one run while the pacer had fallen to 4 MB/s. The replay's window and the pacer were fixed for that.
The mounts' replies then waited in the nodes' backlogs, as up to 550 MB of copies of the same files. They were a third of all allocated bytes.

| Change | Gain |
|---|---|
| On a link, the messages of a prefetch pass its calls, which keep every fifth chunk: `caeab344` | **Reverted.** The last reply would leave after 9 MB instead of a window of 21, which is 0.1 s by calculation. But `bench regression mount/loads/unseen` took 1.12, 1.05 and 1.08 times as long, in either role. An unseen scene probably needs the pages with its references before the guessed metadata, which a gateway cannot tell from a replay's. |
| A reply refers to the cached inline content | A typical one of 24 KB takes 0.7 KB and 3 us instead of 24 KB and 5 to 13 us. The runs of 100 clients varied too much to show it. |
| Compress the replies to mounts | Not built. The scene's small files are binary, and MinLZ saves 3%. |

## Not changed

- **The collector.** It had 6.1% of the nodes' profile. `GOGC=400` left 3.1%, and raised a node's peak from 250 to 358 MB. The nodes' CPU time was 0.311 and 0.321 s per mount, so the gain is below the noise.
- **The lease table.** A grant takes 0.6 us, which is 2 ms of a mount's 300. A denser table could save one of them.
- **The cold fetch.** Loads that find a transfer in flight already wait as callbacks, and are answered one per round.

What remains of the metadata in that profile is 66 ms per mount, of which about 20 are the idle site's own work. The rest is mostly system calls and TLS for 290 replies and 200 renewals.

## Costs

- A prefetch of a new mount waits up to 50 ms longer if another mount has just enrolled in its shard. A call does not, but can wait for the batch in flight.
- For 15 s after a launch, a new leader also waits up to 3 s for a candidate that hangs or has left in the last 0.5 s, although it has never used the shard.
- A list has 8 bytes per candidate, and is logged at most twice a second.
- Until format 5 is active, each change is still one entry.

**Tests.** The seeded simulation checks at each grant that the applied state names the mount, and after each entry that it still does. A third of its seeds take each new mount for a launch.
`internal/lab/protosim/enrollment_test.go` has the directed runs, and `check-mutants.sh` two mutants.
