# A voter is replaced through a joint membership

## Problem

A move promoted its learner to a fourth voter, and removed the old voter one tick later. With three racks every move is within a rack, so two of the
four shared one. If that rack failed then, the group stopped. If its disks were lost, the group never had a leader again, despite two intact replicas.

The wrong guess was that "a few round trips" is rare. The window of one group has a median of 0.11 s and a maximum of 0.9 s, but groups move one after another:
after a `node add` with 256 shards, some shard had four voters for 75% of the time. Two of three rack kills at random times hit it.

## Options

| Option | Result |
|---|---|
| Shorten the window | Still a loss. Not built. |
| Remove the old voter first | Two voters, so the loss of either other rack stops the group. Not built. |
| Joint consensus: a quorum is a majority of {x, z, y1} and of {x, z, y2} | Chosen. {x, z} is a quorum throughout, as is any three of the four. The number of log entries is the same. |

## Decisions

- `RaftMembership` names the incoming and the outgoing voter. Snapshots and restarts need nothing else, since they carry the whole membership.
- The lease, the step-down, the verdict that a group has a leader, and the start of a suspect disk count the joint quorum. Status lists all four voters, which errs on the safe side.
- A joint membership is only left forward, even if the move is cancelled. The library cannot go back in one step, and its intermediate steps would commit with a wrong quorum.
- An outgoing leader enters the joint membership and then transfers, as the new voter is often the preferred leader.
- One voter is replaced at a time. If the placement is two moves ahead, the learner replaces the voter in its own rack. Replacing all at once needs no knowledge of racks,
  but one dead node would then block the promotion for which the site map waits.
- Groups with fewer than three voters take single steps as before. So the rule for a pair after a lost disk (`commitChangeOfPair`) never meets a joint membership.
- A group that an earlier release left with four voters loses the fourth by a single step.
- The library's check of proposed changes is off. It cannot decode our entries, and would drop the one that leaves the joint membership. The leader has its own rule of one change at a time.

## Extent groups

They have no such window for durability: the site map swaps the voter in one step, and a put during a copy needs three of the four members, so it reaches a rack besides the shared one.
The loss of that rack still delays such puts until the learner is cancelled, after [1.5 s](replica-placement.md).

## Tests

`TestGroupSurvivesRackLossAtEachStepOfMove` in `raftsim` destroys each rack after each change of any replica's applied or stored membership, with and without a power loss of the other racks.
It fails on the previous code, and passes with 60 seeds. `TestRandomFaults` passes with 3,000.
The tests also fail if the lease counts one majority, if a restart forgets the outgoing majority, if the rack is ignored in the choice of the outgoing voter,
or if an outgoing leader relies on the placement to transfer.

## Cost

None that is measurable. A seventh node's 85 moves of empty shards took 16.3, 16.1 and 16.1 s before, and 15.8, 15.1 and 15.7 s after, with 255 membership changes each time
(alternating runs on two cores of a loaded machine).
