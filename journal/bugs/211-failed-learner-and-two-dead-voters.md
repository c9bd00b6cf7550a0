# Bug 211: saves failed while a rebuild's target was down, and for good after a second death

**Found by** the independent tester of storage, and as an open item of journal/extent-sets.md that the tester of known bugs confirmed (models).

**Causes.** With a learner, a put needs three of four members. With one dead voter that is all others, and a silent learner was cancelled
only after `replacement_timeout`. And a learner needed the logs of two voters, so it never finished if a second one died during the copy.

**Fix.** The planner cancels an extent learner that is full, or silent for 5 s, while a voter is silent. For the second case, each voter copies its
siblings' logs to their ends once they know of the learner, and tells the learner so. One voter's log then stands for two: an earlier extent is in it,
and a later put has reached that voter or the learner. Nothing has to be declared lost.

Rejected: promoting the learner after a timeout. An extent that only the two silent nodes have would then read as absent, also after their return.

**Second fix.** If both nodes died before a learner had that proof, none could exist: a put may have reached just those two. Saves then failed until one returned. The planner now lists two voters that have been silent for
`replacement_timeout` as *uncopied voters*, and learners do without their logs. That is the rejected promotion, without its harm:

- While the list is not empty, no voter of the set answers "not found". A read of a missing extent is refused, `fsck` does not call it corrupt, the shard is under-replicated, and the nodes cannot be removed.
- A listed node that returns puts each of its extents on a write quorum of the current set, and is then taken off the list. If it had lost none, so is the other, because it and the survivor were a majority.
- A listed node does not catch up. An emptied one would otherwise look complete, and stand for the other.
- Each new learner makes it start again, because a put that it took before it knew of that learner may have omitted it.

Starting both with empty disks still declares the loss. Also considered: letting a put count on the survivor and the learner alone. That learner could never be cancelled, and the set would never get a third replica.

Saves to the set still fail from the second death until the first learner has copied the survivor, and for the 5 s before a learner is cancelled. The brief covers the crash of one machine.

**Cost.** A cancelled learner keeps its extents and cursors for its next assignment, unless its sweep has dropped them. A returning listed node touches each of its extents of that shard, and keeps their IDs in memory.
The site map has two more fields per extent set.

**Tests.** `TestLearnerThatBlocksPutsIsCancelled`, `TestLearnerCatchesUpFromOneVoterThatHasCopiedAnother`, `TestOneUncopiedVoterWithAllExtentsStandsForBoth`, `TestSavesResumeAfterTwoNodesOfAnExtentSetHaveDied`, and the scripts
`storage/learner_failure_blocks_saves` and `known/two_dead_extent_nodes_block_saves`.
