# Bug 141: a removed node that missed a restore does not exit

**Found by** the independent tester of the restore fixes (a model). A node was down during a restore and its own removal. After its return it keeps running, and serves nothing. The site is not affected.
Its log advises `site accept-disks`. The tester also saw this once without a restore, beside peers of an older program, whose answer has no site history.

**Cause.** Since [bug 137](137-abandoned-node-removes-node.md), a node takes no removal from a peer whose site history has diverged from its own. It gets that peer's verdict only if it serves itself.

**Fix.** It also exits on the word of such a peer if no peer has confirmed its disk within 2 s, unless that disk is a copy that has not served, or has served without that peer. Those are the restored nodes of bug 137.
It stores nothing, so a wrong exit ends when the abandoned nodes stop.

Rejected: sending a verdict to each removed node. Abandoned nodes would also send theirs to a restored node that has not served yet, which would obey and store its removal.

**Test.** `operator/removed_node_that_missed_restore_runs_on` fails without the fix and passes with it, on Linux 7.3.0.
