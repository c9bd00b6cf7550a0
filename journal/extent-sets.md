# Extent sets apart from Raft groups

## Problem

A shard's extents were stored on the voters of its Raft group, so a learner could not vote before it had copied them. At 3 PB that is
2 TB in front of 200 MB of metadata, and a node took four shards at a time. The shard had two voters for those hours, and a second failure stopped it.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Promote in Raft early, and keep one replica set | A voter without extents would count in write quorums and in proofs of absence, and the replaced voter would leave the set while it may hold one of two copies. |
| An extent set that follows the group with a delay | Each move of metadata would still move terabytes. A node that returns after 11 minutes would have lost all its groups, and would then give away and take back all its data. |
| **Two independent sets per shard** | Kept. The planner runs twice, and the extent protocol of [extent-replication.md](extent-replication.md) is unchanged. |
| Placement groups with their own count | Needed for erasure coding and unequal nodes, but it changes the hash of existing extents. The separate sets allow it later. |

Nothing is lost by the separation: an extent's shard is a hash of its ID, so it was never on the nodes of its file.

## What the Raft role had also proved

"This replica votes" was the durable record that a node had its extents, and a new incarnation revoked it.

- **No record, and a catch-up at each start** was the first plan, since the cursors make it cheap. But a voter needs both siblings for that.
  One restart during the replacement of a dead node would have blocked the replacement for good.
- Kept: a row in the extent index lists the shards that the node has copied, with its Raft incarnation. An empty disk has no row, and an outdated one has the wrong incarnation.
- A directory of an earlier program has no row. Its first row lists the groups in which it votes. No learner is promoted before that row is durable.
- A node can now hold extents without any Raft replica, for the hours of a drain. Only group peers witnessed a node's disk generation, so such a node reports it to all.
- A wiped node starts its catch-up from the initial site map, whose voters may have left long ago. A catch-up now fails if a source has a newer map than the node.

## A second failure during the copy

Metadata survives it. Extents are where they were before: readable from the third node, and a put needs two voters.

- Two wiped voters used to wait for each other's catch-up. The logs of all voters together have every extent that still exists, so reading all of them now suffices.
- A copy that was to replace a running voter replaces a dead one instead. The write quorum is safe for any replacement.
- Not solved: if two voters never return, the learner copies what the third has but is never promoted, and puts to that set fail. Promotion would declare
  the extents lost that only those two had. Starting the two nodes with empty disks makes that declaration. journal/bugs/211-failed-learner-and-two-dead-voters.md solves both this and a second death during the copy.

## Measurements

One of three nodes is wiped, with 16 shards and 2 GiB of extents, in one process on an idle VM of 8 cores. Seconds from its start, alternating:

    go test ./internal/server/node -run '^$' -bench Rebuild -benchtime 1x

| | Three voters | Three copies of all extents |
|---|---|---|
| Before (`7cf4dd7`) | 6.16, 5.91, 5.48 | 6.16, 5.91, 5.48 |
| After (`c1d7344`) | 0.86, 0.84, 0.86 | 5.85, 5.04, 4.96 |

The first column no longer depends on the extents: the tests reach it on a node that has no space for any.

Two runs of `roamfs bench promises --profiles general --faults node-kill,node-wipe,node-rollback --duration 100s` at `7195c89`, with seeds 1 and 2, found no violation in 85,411 operations.
