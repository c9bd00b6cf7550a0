# Bug 140: removed nodes that missed a restore suspended a healthy site

**Found by** the independent tester of the restore fixes (a model). Two nodes were restored on spare machines and then removed. Their old machines returned and served the abandoned history, and the current nodes were suspended.
If the old machines had only been paused, the current nodes gave up their disks, and a saved file was unreadable even after a restart.

**Cause.** A regression of the fix of [bug 137](137-abandoned-node-removes-node.md). A node asked a removed one that served in another history for a verdict, and obeyed any objection.
Both sides object to each other in both bugs, so an objection does not show which history was abandoned.

**Fix.** A node ignores the verdict of a node that its site map has removed, unless that has `has_missed_restore`: the removed node's disk is a copy that has served without this node. That is the case of bug 137.
It still sends its own verdict, so the old machines stop serving.

**Cost.** None.

**Tests.** `TestRemovedNodesThatMissedARestoreDoNotSuspendTheSite` and `operator/removed_abandoned_nodes_overrule_site`, also with `--paused`, fail without the fix and pass with it, on Linux 7.3.0.

## Old machines from an earlier restore

Such a machine also sets that field, and is obeyed. With `--earlier-restore --paused`, two current nodes gave up their disks, and the saved file stayed unreadable.

**A failed fix.** A node whose disk had ever been copied or rebuilt yielded to no removed node. Nothing else stopped it, so abandoned nodes served on: [bug 142](142-copied-nodes-serve-abandoned-history.md).

**Fix.** Ending a node's service is now separate from discarding its disk.

- The verdict of a removed leader always suspends the node, also where a running node used to ignore the objection.
- The node takes that leader's site map and a new incarnation only once a node that is not removed has left its history for the leader's.
- A node that only removed nodes reject is not rebuilt from its own history either. My first version lacked this rule: a leader that has just lost both followers tells each that it has a majority without it.

**Cost.** If only removed nodes of a restore run, the nodes that missed it stay suspended until another restored node starts, or the operator moves their disks aside. `status` names both remedies.

**Tests** (Linux 7.3.0-fc-v892). With `--earlier-restore --paused`, no node gives up its disk, and the file is intact after the remedy. `TestRemovedNodesOnRestoredDisksSuspendNodesAndRebuildNone` fails without the first or the third rule.
`TestNodesThatMissedARestoreYieldToTheNodesThatTheyHaveRemoved` fails without the second. It used to expect the restored map from the removed nodes alone; it now expects the suspension from those, and the map once the third restored node runs.

**What remains (open).** The site is still suspended until the old machines are stopped and its nodes restarted. Take two restores of one backup: X on nodes 1, 2 and 5, and Y on all five, which then removes 1 and 2.
The later one uses spare machines for those that are paused. In both orders, nodes 1 and 2 of X then meet nodes 3 to 5 of Y, with the same disks and messages. If X is later, Y must stop, so it stops in both.
Only wall clocks order the two, and no promise may depend on them.

**Closed** by [cluster generations](../cluster-generations.md): the administrator orders the two restores, and the rules above are deleted. A removed node's verdict is now always ignored.
