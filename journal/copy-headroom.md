# Background copies leave space for saves

## Problem

Six nodes in three racks were 72% full, and one rack stayed down for longer than `replacement_timeout`. The rebuild needed 108% of the other two. It filled all four nodes, finished no copy,
and 116 of 160 saves failed with `ENOSPC`. After the death of one node at 62%, its rack's other node was filled to the last byte before another rack was used.

The wrong guess: the planner knew only whether a node was full, and took that for enough, because a full learner is cancelled. But by then the space is gone. It also never came back:
a node dropped a replica only once *all* voters had confirmed it, and the set of a cancelled repair still has its dead voter. The model of the seeded test had no bytes, so it could not see either.

## Rule

| Group | A copy starts if it is expected to leave | It is cancelled below |
|---|---|---|
| Two or three live voters | 10% of the node, as moves between sites do | 5% |
| One live voter | 4% | 2% |

- **One check for all moves.** It is part of `hasLearnerSlot`, which repairs, drains, rack changes, balancing and exchanges already ask. A repair uses another rack once its own has no space.
- **The size of a group** is the median, over the live nodes, of their used bytes per group. That needs no new field in any message. Running copies count twice until they end, which delays the next one and never admits too much.
- **The learner stops by itself at 2%**, because the planner acts on reports, and needs the quorum of the map group.
- **A cancelled copy is dropped** without the answer of one dead or draining voter, if the other two have the extent and the node has less than 10% left. The extent then has the replicas that it had before the repair.
  With more space, the partial copy stays, as a third replica. A second replica is never dropped.
- **A last replica displaces other copies.** The first version ignored the paused copies of more redundant groups when it admitted an urgent one. The seeded test found, in its 421st case, that both together then overfill the node.

| Option | Verdict |
|---|---|
| Only a limit at the receiving node | Not built. All copies would stop half done, and their learners would stay in the write quorums. |
| No rebuild unless all of it fits | Not built. Each group that fits gains its third copy. |
| Exact bytes per group in each report | Not built. It needs counters per group in the store, and a hash makes the groups equal. |
| Cancel whenever the estimate no longer fits | Not built. Running copies raise the estimate, so a copy could cancel itself in a loop. |
| Drop every cancelled copy at once | Not built. It would also drop a former voter's replica while the space is not needed. |

## Results

| Real processes, one run each | Before | After |
|---|---|---|
| A rack of three is lost at 72% | 116 of 160 saves fail | None fails. 4 of 16 groups are rebuilt, 30 to 37 of 200 MiB stay available per node, and `status` names the other 12 |
| One node of six is lost at 62% | 22 shards stay under-replicated | Healthy. The rack's other node ends at 91%, the others at 69 to 73% |
| One node of four is lost at 80%; "before" is the release 10fae959 | 262 of 400 saves fail | None fails. 3 of 12 replicas are rebuilt |

`TestCopiesLeaveSpaceForSaves` failed in its fourth case before the change, and passes 20,000 cases.

## Costs and limits

- A site that is over 90% full rebuilds only groups with a single replica, and cannot drain a node or separate racks. With few groups per node, one group is a large step: six nodes with 16 groups stop at 80%.
- A node that a repair has filled to 90% is not relieved if that would add a rack violation. It becomes full first, and its groups then save with two copies.
- A voter with an empty disk has no headroom, because its share is fixed. One full node causes no error.
