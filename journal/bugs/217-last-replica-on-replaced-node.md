# Bug 217: a replaced node kept the last good replica to itself

**Found by** the fixer of storage (a model), in the search for [bug 216](216-remedy-discards-only-copy.md). A save had reached two nodes. One died and was replaced, and the other's replica
had a flipped bit. The first returned with its disk, and the file still gave `EIO`.

**Cause.** Reads and repairs ask only the members of an extent set. A former member kept what they lacked, and did nothing with it. That also applied to an
[uncopied voter](211-failed-learner-and-two-dead-voters.md) for which the other one had stood in, if the survivor's replica was damaged.

**Fix.** The sweep of a former member puts each extent that no voter has and that a file refers to. It puts none whose owner does not answer, because most extents of a node that was away for long are deleted.

Rejected: ending the rule that one uncopied voter stands for both. It leaves the case of one dead node. A repair that asks all nodes would be faster, but an emptied voter does not know what it lacks.

**Cost.** One more audit of such extents. The file returns with the sweep, which starts 5 minutes after the node and visits 128 extents a second.

**Tests.** `TestReplacedNodePutsTheLastGoodReplica`, and the script `operator/replaced_node_keeps_only_good_replica`.
