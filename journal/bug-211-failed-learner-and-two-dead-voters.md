# Bug 211: saves failed while a rebuild's target was down, and for good after a second death

**Found by** the independent tester of storage, and as an open item of journal/extent-sets.md that the tester of known bugs confirmed (models).

**Causes.** With a learner, a put needs three of four members. With one dead voter that is all others, and a silent learner was cancelled
only after `replacement_timeout`. And a learner needed the logs of two voters, so it never finished if a second one died during the copy.

**Fix.** The planner cancels an extent learner that is full, or silent for 5 s, while a voter is silent. For the second case, each voter copies its
siblings' logs to their ends once they know of the learner, and tells the learner so. One voter's log then stands for two: an earlier extent is in it,
and a later put has reached that voter or the learner. Nothing has to be declared lost.

Rejected: promoting the learner after a timeout. An extent that only the two silent nodes have would then read as absent, also after their return.

**Remains.** If the second node dies before the first has a learner, or within about 2 s after that, no such proof exists. Nor does it after a restart of the
survivor. Saves to that set then fail until one of the two returns, with its disk or an empty one. Saves also fail from the second death to the end of the copy, and
for the 5 s before a learner is cancelled.

**Cost.** A cancelled learner keeps its extents and cursors for its next assignment, unless its sweep has dropped them.

**Tests.** `TestLearnerThatBlocksPutsIsCancelled`, `TestLearnerCatchesUpFromOneVoterThatHasCopiedAnother`, and the scripts
`storage/learner_failure_blocks_saves` and `known/two_dead_extent_nodes_block_saves`.
