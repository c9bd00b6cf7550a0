# Replicating, fetching and collecting extents without a Raft record

## Problem

Only a file's slices say which site must keep an extent. No log orders a put against a change of the
replica set, or a deletion against a handoff, so each of these needs its own rule. The alternatives
in the first three sections were rejected by counterexample, not built.

## Changing the replica set

A majority of the voters is not enough while there is a learner. With voters A, B, C, a put on A and
B after learner L has caught up is on B alone once L replaces A.

- Requiring the learner's acknowledgement would let a dead learner block all puts.
- Kept: a put also needs a majority of voters and learners together, three of four. That is exactly
  the condition for a majority after any replacement, and it still tolerates one failure.

Puts that do not know the learner are fenced. A node checks the sender's replica set again after its
fsync, and `CatchUp` counts only logs of voters whose map has the learner. The check compares the
members, so a change to another shard refuses nothing. The refusal carries the current set, and the
client retries without waiting for the map.

## Anti-entropy

Merkle trees cost work for each put, and differ whenever siblings free an extent at different times.
Instead each node logs the extents of each shard in order, and siblings keep a cursor. An idle poll is
one request per sibling every 2 s. Entries younger than 2 s are withheld, since the put itself is
probably still on its way.

A crash or an old disk reuses sequence numbers. Resetting the cursors at each restart would list all
extents again, so a cursor names the store's incarnation, and the store remembers where each of its
last 32 incarnations ended.

A node asks the file's owner before it copies a missing extent. Otherwise two siblings could restore
a freed extent to each other forever.

## Collection against staging

A verdict is void if the replica was put or staged after the question was asked. A generation number
in the row was the first plan. It misses one case: a learner confirms that it has an extent, advances
its cursor, and then applies an older CACHE verdict. Raising the generation there would log the extent
again, and siblings would confirm each other's entries forever. So an audit holds an in-memory set of
its extents, and put, stage and confirmation remove from it. No audit outlives the process.

## Hedging without transferring twice

A second request for a remote extent goes to another cache node and crosses the WAN again, so elapsed
time alone must not trigger it. A demand read pings its node after 50 ms, and moves on when the ping
has been unanswered for 150 ms, or 600 ms for a remote extent. Prefetch and migration wait for the
transport to fail the call.

The first version used 150 ms for both, on the clock. A test under the race detector then counted
900,000 WAN bytes instead of 600,000. Tracing showed hedges after up to 1.3 s against healthy
in-process nodes: the whole process had stalled, and blamed its peer. The time is now counted in
ticks, which a stalled process does not receive. At a load average of about 100, one more test run
still fetched cached bytes again, so remote extents got the longer timeout.

The 900,000 bytes had a second cause. If `Extent.site` wrongly names the reader's site, the read looks
local, is hedged after 500 ms as a slow disk, and both nodes fetch it from the real site. Such a hedge
is now answered only from the node's own disk.

## False ENOSPC

A write in progress counted both as reserved and, after its index update, as used. Close to the
capacity, 2 of 16 test runs on two cores refused a put that fitted. A put is now refused only after
the writes in progress have ended.

## Measurements

One process with six nodes, TLS, real gateways and the link emulator, on a shared 32-core VM at a load
average of 10 to 16. One run each, before the lane changes of extent-layout.md.

    go test -run '^$' -bench 'ReplicatedPut|LocalRead' ./internal/server/extent
    go test -run '^$' -bench WANTransfer -benchtime 1x ./internal/server/extent

512 MiB over 1 Gbit/s and 150 ms, which takes the link 4.45 s, at 1.003 to 1.004 WAN bytes per byte:

| Extent | Warm | Stage |
|---|---|---|
| 64 KiB | 4.51 s | 4.63 s |
| 1 MiB | 4.50 s | 4.48 s |
| 16 MiB | 4.48 s | 4.58 s |

MB/s with 1 and 8 concurrent calls. The three replicas share one disk, and reads hit the page cache:

| Extent | Put | Local read |
|---|---|---|
| 128 KiB | 32, 204 | 180, 1023 |
| 1 MiB | 94, 822 | 317, 2318 |
| 16 MiB | 226, 734 | 982, 2908 |

One read of 1 MiB at a time does not reach 1 GiB/s; a stream needs read-ahead.

Puts and reads of 128 KiB at the destination while Stage fills the link, against the 3 s before, in
three runs per extent size at a load average of about 45:

| Staged extents | Put p50 | Put p99 | Read p50 | Read p99 |
|---|---|---|---|---|
| 1 MiB | 1.1 to 1.5x | 1.2 to 2.2x | 0.9 to 1.1x | 1.7 to 2.4x |
| 16 MiB | 1.1 to 1.6x | 1.6 to 1.9x | 1.0 to 1.3x | 2.6 to 3.8x |

That misses the goal of 1.5x at p99. Here the client shares a heap and a disk with both sites and the
emulator, so the cause is not isolated; separate processes were not measured.
