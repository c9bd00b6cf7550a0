# Leader leases, elections and lost disks

Figures are from a shared 32-core VM at a load average of 30 to 47.

## Problem

A shard leader answers reads from memory, so it must know that no other leader exists. Failover must take
well under a second, but a busy node must not lose its leadership. A node that returns with an empty or old
disk must not vote as if it remembered its promises. etcd's library solves none of these, and its election
timer uses `crypto/rand`, which a seeded simulation cannot replay.

## Timers and lease

The library is never ticked. The core sends one envelope of heartbeats per node pair every 100 ms, and
answers them from memory.

| | |
|---|---|
| Lease, from the heartbeat's send time | 450 ms |
| A follower withholds its vote after a heartbeat or a restart | 500 ms |
| Election timeout | 500 to 670 ms |
| A leader without a majority steps down | 700 ms |

A process that finds its timer late postpones its timeouts by that much. Without this, a pause of the whole
machine ends every leadership. A leader that transfers steps down first, because the message that starts the
forced election can be delayed for any time. A leader whose log write hangs for 2 s hands over, as no
follower would notice.

Three hosts in one process, pinned to two cores, with real files:

| Run | Result |
|---|---|
| Stop the leader, time to the next commit, 20 times | 438 ms minimum, 558 median, 614 maximum |
| 64 clients with 64 KiB commands on 16 groups, 25 s | no election; lease held in all 60,464 samples |
| The same, one client with 64 MiB commands | no election; lease lapsed in 334 of 27,584 samples |

The lapses are probably the copies under the core's lock (see raft-log.md). I did not confirm that.

## Idle cost

`roamfs sim up --sites 1 --nodes-per-site 40 --shards 256 --mounts-per-site 0`: the median node's share of one
core over 10 s, for the whole process. Resident memory was 40 to 44 MB. The target of 2% is missed.

| Variant | CPU, % |
|---|---|
| Generation reported to all 39 peers each second | 5.5, 6.0, 4.8 |
| **Only to nodes that share a group** | 4.6, 5.5, 4.3 |
| That, with all nodes' heartbeats in phase | 3.8, 4.1, 3.9 |
| That, out of phase, with followers on 2 nodes instead of 4 | 3.9, 3.6, 3.4 |

The cost follows wake-ups: about six context switches per write call. Halving the heartbeats saves about one
point, so they cost about two. The phases were later aligned by the wall clock, and idle groups
send half the heartbeats; see `idle-cost.md`.

## Identity

I started from a generation that rises once a second. That misses a rollback by less than a second, which
can still lose an acknowledged entry. So the generation is the number of the last durable log batch, with
at least one batch a second. Every envelope carries it, and each batch records what has been heard from the
peers, at no extra sync.

A starting node writes nothing until its peers have compared the generation it started from with the
highest one they saw. One objection suffices: it takes a new incarnation. Members are bound to an incarnation,
so each leader replaces the old replica by a learner. The old rows stay until the group has removed them.

- It waits for all peers for 2 s, then accepts a majority, so a majority can restart while a node stays dead.
- Founding needs every node of the site. With a majority, a wiped node and one that had never started could
  found the site a second time.
- **Limit:** a rollback is invisible if no reachable peer remembers a later generation. That takes a second
  fault: every witness is down, was cut off, or itself crashed within about two seconds of the lost writes.

Snapshots bypass the library: the replica stops, the rows are ingested, and a new replica starts from them.

## What the tests found

Membership changes take effect when applied, and the commit index travels lazily. Twice that left a group
without a majority for good, although enough replicas were intact.

1. Seed 2569 of the first 3,000. A removal was committed, the removed replica deleted itself, and the leader was
   wiped. The other two still counted four voters. Now a replica without a leader asks the site, and any replica
   or tombstone tells it which change is committed.
2. A test with real nodes. The leader promoted the successor of a lost disk and was wiped 20 ms later. Now the
   survivor of the two voters commits the promotion itself. My first version did so for any two voters and passed
   the tests. It was unsafe: after an ordinary removal, the other voter and the removed one can still elect a
   leader under the previous membership. It now applies only where the third voter lost its disk.

`go test ./internal/server/multiraft/raftsim -run Random -seeds N` injects crashes, pauses, cuts, loss, reordering,
slow disks, moves, transfers, wipes and rollbacks, and checks leases and applied commands after every event.
10,000 seeds passed after the first fix, and 4,000 after the second.

Removing each safeguard in turn showed three gaps in the tests, which are closed:

| Removed | Caught by |
|---|---|
| Withholding the vote | At first nothing: the new leader's heartbeat deposed the old one in time. Now a scenario cuts both directions. |
| Withholding it after a restart | The same scenario |
| Counting the lease from the send time | Random faults |
| Stepping down before a transfer | At first nothing. Now a scenario. |
| Syncing before acknowledging | Random faults |
| Comparing generations; founding with all nodes | One scenario each |
| Truncating only flushed entries | At first nothing: the node discarded its disk and recovered. Now random faults check that no intact disk is discarded. |
| Postponing timeouts after a stall; rewriting uncommitted entries | One scenario each |

## Disk identity as its own package

The rules had grown to 770 lines inside the Raft core, whose other files read and wrote their fields in 40 places. `diskidentity.Machine` now has
them, and knows the groups through 13 methods of a `Host`. To show that the move changed nothing, a temporary hook summed a hash of each envelope
of all `raftsim` tests: 5,792,159 envelopes and the same sum before and after.

`core/contract_test.go` pins what the core assumes of the library beyond its documentation. A transfer now checks that the leader has
stepped down before it sends `MsgTimeoutNow`, since the lease's safety depends on that.
