# Bug 131: a reverted machine overruled a peer that had joined its move late

**Found by** the independent tester of the node fixes (a model). A site was moved to new disks while one node was down. Another machine got a snapshot before that node returned, and was later reverted to it.
The site then served an old version of a saved file, or lost all its leaders.

**Cause.** The snapshot said that the late node had missed a restore. So the reverted node ignored its objection and, since the fix of [bug 127](127-abandoned-nodes-take-over.md), objected to it.

**Fix.** That record does not count for a peer whose stored site history ([bug 129](129-idle-peer-agrees-with-abandoned-disk.md)) has this disk's last run.
A copy applies this only once it has recorded a run itself, because abandoned disks have the last run of the backup too.

**Cost.** A restored node that restarts after its admission, but before it has stored a run, obeys a node that missed the restore, as one that has not served does.

**Tests.** `TestRevertedCopyObeysAPeerThatHasJoinedItsRestore`, `operator/reverted_node_ignores_running_witness` and `operator/reverted_node_rejects_current_disk` fail without the fix and pass with it, on Linux 7.3.
With one site, the set-up of the first script lacked the `site accept-disks` for the late copy, which I added.
The independent tester of operations (a model) found it too; `operator/reverted_former_copy_overrules_current_disk` passes with the fix.
