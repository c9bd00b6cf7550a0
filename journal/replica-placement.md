# Placing replicas by rack and capacity

## Problem

- Replicas started on neighbouring node numbers. With nodes 1 to 3 of 12 down, 54 of 256 shards had no leader, and a new mount read 0 of 200 files.
- The planner balanced counts. With three nodes of 200 MiB and three of 800, saves failed at 40% of the space.
- The ring that keeps Raft's heartbeats cheap also placed the extents, so two neighbours supplied half of a rebuild: 14 hours for 37 TB at 200 MB/s.

## Options

The real planner ran against `siteModel` (`sitemap/model_test.go`), with 40 nodes and 256 shards, and with its constants changed for each option. Rebuild figures are the worst of all 40 failed nodes.
"Ring" is the former placement. All options move 2.3 to 2.4% of the replicas for a 41st node; the minimum is 2.44%.

| | Ring, 256 groups | Spread, 256 | **Spread, 2,048** | The same in 4 racks | Spread, 8,192, 4 racks |
|---|---|---|---|---|---|
| Space used when the first node is full | 96.0% | 96.0% | 99.7% | 99.7% | 99.9% |
| The same with capacities of 1:4 | 95.0% | 95.0% | 99.7% | 99.7% | 99.9% |
| Sources, destinations of a rebuild | 8, 19 | 33, 19 | 39, 39 | 30, 39 | 30, 39 |
| Busiest source / mean | 10.3 | 2.05 | 1.27 | 1.53 | 1.33 |
| Busiest destination / mean | 2.05 | 2.05 | 1.27 | 1.27 | 1.02 |
| 37 TB at 200 MB/s per node, calculated | 13.5 h | 2.7 h | 1.7 h | 2.0 h | 1.8 h |
| Two random failures take some group's majority | 21% | 92% | 100% | 77% | 77% |
| Three random failures take all copies of some group | 0.8% | 2.6% | 19% | 17% | 35% |
| Site map | 3.8 kB | 3.8 kB | 16 kB | 17 kB | 60 kB |
| One idle `Plan`, five per second | 0.9 ms | 1.0 ms | 2.8 ms | 2.8 ms | 10 ms |
| Cursors that a node polls every 2 s, and its siblings | 38, 8 | 38, 33 | 307, 39 | 307, 30 | 1,229, 30 |

With 3 racks, the busiest source is 1.74 times the mean. Only the 12 other nodes of the failed node's rack can receive, so the busiest gets 3.5 times the mean: 4.6 hours at 200 MB/s. Four racks avoid that.

On real processes, 40 idle nodes use 0.60 cores instead of 0.45, and `status` takes 0.16 s instead of 0.06 (one run each). A process needs 10 ms to derive the initial map. Each node still sends each new map whole to each of its mounts.

**The cost of spreading is real**, unless the nodes have [several disks](several-disks.md). Three *simultaneous* losses of whole nodes destroy some data 24 times as often as on the ring, a smaller part each time. For *independent* failures the
window counts twice, since the second and the third must both fall into it: a rebuild 8 times as fast gains a factor of 64. Correlated failures are what racks are for. Two nodes that are down together now nearly always
stop the saves to a few groups (6 of 2,048) until one returns or is replaced; on the ring that hit one pair in five, and about 5 of 256 groups.

256 spread groups would nearly have met the targets, for a fraction of the work. They were rejected because half of the nodes receive nothing, because the shard count is fixed while a site grows,
and because 768 replicas cannot be balanced over the 480 disks of such a site, which placement per disk will need.

## How the groups become more

| Option | Verdict |
|---|---|
| A fixed multiple of the shard count | Not built. A site of three nodes would poll 4,096 cursors for nothing, and every log row would need a new key. |
| A count from the founding nodes | Not built. A site that grows from 3 to 40 nodes would keep its count. |
| **Splits, recorded in the site map** | Kept. Both halves keep their voters, so a split moves nothing, and an old map is one with no split. |

- **A group's number includes its level** (`block.Group.Encode`), and the unsplit groups have the numbers of their shards. The first plan was a count beside each index, in cursors, catch-up records, reports and statuses.
  With the level in the number, none of these changes, nothing on disk is migrated, and processes with different maps cannot misunderstand each other.
- **The log stays keyed by shard**, and a group's log is a selection from it. A node reads an entry once for each of its groups in that shard: 8 times just after a split of 256 into 2,048, and about 1.5 times once they are spread.
- **Puts and reads ask for the smallest possible group**, so a split cannot invalidate a request. A batch of touches can straddle a split; node and client both count only the part that the set covers.
- A split waits until no extent set has a learner. Cursors are not inherited: each node lists its siblings' logs once more, which reads only indexes.
- Sites of up to six equal nodes never split. Larger ones have at least as many groups as the square of their nodes, and unequal ones at least 12 replicas on the smallest node.

## The planner

Precedence: repairs (least redundant first), racks, load, pairs. Each optional move reduces a potential and never adds a rack violation, so the moves end. Raft groups keep the ring and are balanced by count, since their cost is requests.
Each copy must fit: see [copy-headroom.md](copy-headroom.md).
Pairs are evened out by exchanges of two replicas, which leave the loads alone. Spreading the ring of an existing site moves 47% of its replicas; labelling it with 4 racks at the same time moves 61%.

- **Version 0 must never change**, because each process derives it from its cluster file. So `rack` is not its input; `init` writes `initial_rack` and `initial_placement`. Leaving a new site to the planner was rejected:
  it would start with violations, and move the cache nodes of its first extents.
- **Capacities** are the nodes' usable bytes, recorded for all nodes at once when their proportions drift by 10%. Weights within 5% count as equal.
  One test on a shared disk got 256 groups for five nodes, probably from the outdated capacities of its dead nodes. Only live nodes decide a split now.
- **A learner and a voter in one rack** are unavoidable with three racks. A put needs three of the four, so the loss of that rack blocks it until the learner is cancelled. That took 5 s, and a put is refused after 4. It now takes 1.5 s.
- A moving shard had four voters, two of which could share a rack. [Joint consensus](joint-membership.md) has closed that.

## Dropping what has moved

Only the sweep freed a group that a node had left, after up to 27 hours, which is too late for a node that is relieved because it is full. `dropLeftGroups` reads the shard's log as soon as the node's groups change,
and frees what all three voters confirm. The seeded test found that this missed a group that was joined and left within one poll, so a put to another group now causes a pass too. The old drop held a node-wide lock against copies, each of which held it for a whole page of up to 8 GiB. A drop count per group replaces it (`dropTracker`).

## Measurements and tests

| | Before | After |
|---|---|---|
| First `ENOSPC` with 3 × 50 and 3 × 200 MiB (`TestUnequalNodesAreFilledByCapacity`) | 40% | 97% |
| A rack of 3 of 9 nodes is killed and wiped, and then paused (`TestLossOfARackCausesNoError`) | | No error in 610 saves, all read back |

With 3 × 200 and 3 × 800 MiB, the first `ENOSPC` came at 992 of 1,000 MiB for files of 1 MiB, and at 960 and 976 for files of 16 MiB. A rack that was killed or paused during the drain of one of its nodes caused no error; the slowest save took 2.3 s.
With the first rack paused, `status` failed: it dialled one node after another, for 2 s each. It now dials all after 250 ms.

The first run of the capacity test still gave 40%: it had filled the small nodes in the 1.5 s before the first plan. `sim up` now waits for that balance.

The invariant is that no step of a change of placement leaves fewer durable copies, and that no node proves an extent absent that it may have missed. `TestPlacementSurvivesChangesAndFailures` checks the planner against it,
and `TestPlacementChangesKeepAllCopies` real nodes under load, while the site splits, is labelled, and loses nodes and racks that return with current, empty or old disks. Both were written after the planner's first version.
The check of absence was at first vacuous, because the nodes closed its connection. Removing the guard from the product showed that; it now fails the test.
