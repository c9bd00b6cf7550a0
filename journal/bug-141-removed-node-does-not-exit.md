# Bug 141: a removed node that missed a restore does not exit (open)

**Found by** the independent tester of the restore fixes (a model). A node was down during a restore and its own removal. After its return it keeps running, and serves nothing. The site is not affected.
Its log advises `site accept-disks`. The tester also saw this once without a restore, beside peers of an older program, whose answer has no site history.

**Cause.** Since [bug 137](bug-137-abandoned-node-removes-node.md), a node takes no removal from a peer whose site history has diverged from its own. It gets that peer's verdict only if it serves itself.

**Not tried.** The site could send its verdict to each removed node. Abandoned nodes would then also send theirs to a restored node that has not served yet, which would obey and store its removal, as in bug 137.

**Test.** `operator/removed_node_that_missed_restore_runs_on` fails as expected, on Linux 7.3.0.
