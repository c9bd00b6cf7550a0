# Bug 140: removed nodes that missed a restore suspended a healthy site

**Found by** the independent tester of the restore fixes (a model). Two nodes were restored on spare machines and then removed. Their old machines returned and served the abandoned history, and the current nodes were suspended.
If the old machines had only been paused, the current nodes gave up their disks, and a saved file was unreadable even after a restart.

**Cause.** A regression of the fix of [bug 137](bug-137-abandoned-node-removes-node.md). A node asked a removed one that served in another history for a verdict, and obeyed any objection.
Both sides object to each other in both bugs, so an objection does not show which history was abandoned.

**Fix.** A node ignores the verdict of a node that its site map has removed, unless that has `has_missed_restore`: the removed node's disk is a copy that has served without this node. That is the case of bug 137.
It still sends its own verdict, so the old machines stop serving.

**Cost.** None.

**What remains (open).** An old machine also sets that field if its disk is from an earlier restore, and has recorded no state of this node since. It is then obeyed, and the site is suspended until the old machines
are stopped and its nodes restarted. The script shows this with `--earlier-restore`, on Linux 7.3.0. Both sides are then restores of one backup, and their disks do not record which was later:
ignoring the objection would let the abandoned nodes of bug 137 serve on.
With `--earlier-restore --paused`, two current nodes give up their disks, and the saved file stays unreadable, even after a restart without the old machines.
A rule that never gave up a copied or rebuilt disk for a removed node prevented that loss. It caused [bug 142](bug-142-copied-nodes-serve-abandoned-history.md), and was removed.

**Tests.** `TestRemovedNodesThatMissedARestoreDoNotSuspendTheSite` and `operator/removed_abandoned_nodes_overrule_site`, also with `--paused`, fail without the fix and pass with it, on Linux 7.3.0.
