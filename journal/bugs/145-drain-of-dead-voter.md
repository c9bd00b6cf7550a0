# Bug 145: `node drain` of a dead node with uncopied data waited without a message

**Found by** a fixer (a model), from a lead.

**Cause.** Two dead voters of an extent set keep their replicas until one returns ([bug 211](211-failed-learner-and-two-dead-voters.md)), and the command waited for a count of 0.

**Fix.** It fails with the cause and the remedy while such a node is down. The site keeps the node draining.

**Cost.** None.

**Test.** The drain in `TestSavesResumeAfterTwoNodesOfAnExtentSetHaveDied` times out without the fix, on Linux 7.3.0-fc-v892. There is no script on real processes.
