# One lease holder, and read relays

## Problem

The seeded simulation ran the real servers against a model of the mount, which repeated its rules and had hidden
two deadlocks. The site cache repeated some of them a third time. And one goroutine served all reads of a directory and its
files: with 64 clients reading one directory, its leader answered about 28,000 requests a second while eight nodes were idle.

## The shape of the core

| Option | Judgement |
|---|---|
| A state machine that returns messages and wake-ups | Not built. The loops that join fetches, wait for own mutations and order acknowledgements would have become explicit states, or stayed in each driver. They are the part that needed the simulation. |
| Tasks on one goroutine in the mount too | Not built. Every cache hit would cross a channel. |
| Straight-line code with mutexes, whose clock, threads and waits come from an interface | Kept. A mount gives it goroutines; the simulation and a relay give it tasks, for which the mutexes are never contended. |

The move changed three things: maps are iterated in sorted order, a wait is `Wait(ctx, event)` instead of a `select`, and `Close`
fails the pending requests itself. A cache hit gained one indirect call.

Of the write leases, only the decision which fence may be used is shared. The buffers, their commits and their timers are still
modelled. The model releases a lease that no task holds only after a refusal, on purpose: the mount's one second of grace would hide a deadlock.

## What the real client showed

| Found by | Defect | Fix |
|---|---|---|
| The first run, which never ended | The trim of the caches looped while only fragments of unresolved mutations exceeded the budget. Heartbeats and resends run on that goroutine. | The oldest use skips what cannot be evicted. |
| Seed 366 | **Deadlock.** After it had acquired a directory's write lease, a mount listed the directory. That read waited for the mount's own rename, the rename for another mount's mutation, and that one for the release. The mount still answered probes, so it was never fenced. | An exact read under the own write lease waits for no mutation. |
| Seeds 25, 40 | A writer's read joined a read with `needs_lease`. | None: the mount sends those only uncached, which nothing joins. The workload now does the same. |

Wrong first fix for seed 366: no exact read waited. That would have replaced the kept lease, and sent the listing again, in every tree walk.

The simulated mounts now also find leaders by redirects, confirm refused commits, and keep each answer until its invalidation has
returned, as the kernel does. A recall that is acknowledged too early is therefore a stale read. Seeds 1 to 6,000 passed before the relays.

## The site cache

It is its own type, and shares the cache, the rule for unleased answers (`FetchNumber.MayAnswer`) and the building of a grant from
a lease (`Cache.BuildGrant`). The counters of 60 seeds were identical before and after.

It is not a `Session`. A session has one grantor, leaders to find and mutations of its own; the site cache has one grantor per
site, follows pointers and forwards the mutations of others. It must also share its lease table with the owner, so that
mounts keep their leases when a fragment arrives. It therefore stays with the leader, and an election still ends its leases.

## Read relays

| Option | Judgement |
|---|---|
| Reads at Raft followers | Not built. Only three nodes, and an answer could carry no lease. |
| Unleased answers from another node's lease | Not built. The mount and the kernel could cache nothing, so each `stat` would be a request. |
| A `Session` on another node that grants its leases on | Kept. The leader sees one more mount, and needs no new rule. |

- A relay fetches by `Load` only. A `Read` would recall the write lease of the very mount that waits for it.
- The mount keeps both kinds of lease in one cache, with the relay as a second grantor, so a hit costs what it did.
- A relay that dies sends no recall. When its session expires, the mount invalidates the whole shard, as for a new leader.
- A mutation keeps no relayed lease, so the mount's own change recalls it. Converting the lease first was designed and dropped: it needed
  a proof that the kernel's copy had been covered without a gap, and own writes and renames showed no stall without it.
- The leader's node does not relay its shard. Its successor would have to wait 3 s for that relay.
- A shard is hot at 4,000 reads a second of fragments that 16 others hold, if those are half of its reads. Eight relays read each
  fragment eight times, so fewer readers gain nothing. Neither number was tuned.

Wrong guess: a reply to a relay names its shard in the destination. It does not, because a mount's address has none. The directed runs had
one shard and the random ones fell back to the leader, so both passed; the first benchmark showed that the leader still got most requests.

    roamfs bench opens --sites 1 --nodes-per-site 9 --mounts-per-site 0 --readers 0 --clients 64 --cache-mib 1 --files 10000 \
      --files-per-directory 10000 --library-files 100 --file-bytes 1024 --rates 100,100 --lookup-rates 0 --save-rate 0 --concurrency 128 --duration 8s

`a4f51cf` against the same commit with relays, alternately, on a quiet VM of 8 cores that also ran the clients:

| | Without relays | With relays |
|---|---|---|
| Opens/s in the hot directory | 46,040, 53,211, 52,861 | 56,303, 64,015, 60,903 |
| Requests/s at the busiest node | 25,972, 31,153, 29,230 | 4,995, 6,511, 6,910 |
| Percent of a core at the busiest node | 128, 137, 137 | 51, 48, 49 |
| Cores of all nodes | 1.8 to 1.9 | 3.2 |
| Slowest open | 55 to 100 ms | 116 to 154 ms |

With relays, that VM's cores are the limit. One pair on a loaded machine of 32 cores gave 46,364 and 114,562 opens a second. Separate machines were not measured.
The price is CPU: nine busy processes batch less than one, and each mount sends a second heartbeat.

## Cost where no shard is hot

`roamfs bench handover --sites 2` on VMs of 8 cores, alternately. Each row compares with the commit before its change.

| Change | Pairs | Cold read, s | Second mount's read, s | Local saves/s |
|---|---|---|---|---|
| The core, `3b838ee` | 3 | 7.0 to 7.9, then 6.9 to 7.2 | 0.79 to 1.08, then 0.78 to 0.85 | 907 to 1,108, then 996 to 1,106 |
| Relays, `7f55d1f` | 6 | 6.7 to 7.7, then 6.8 to 7.9 | 1.02 to 1.50, then 0.90 to 1.31 | 687 to 946, then 735 to 906 |

The cold read with relays was never the faster of its pair, by 2% on average, although no relay ran; the cause was not found.
The times of `BenchmarkClient/hot` varied by a factor of two on those VMs. In one profile each, `Session.Read` had 32% of a warm open before and 35% after.

## Known limits

- After a relay's node fails, a read waits up to 250 ms, and a change of a fragment that it held up to 3 s.
- A listing of more than 2,048 entries, and a fragment that keeps changing, are still served by the leader alone.
- Every mount still sends its heartbeats to the leader.
