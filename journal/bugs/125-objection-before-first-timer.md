# Bug 125: an abandoned node stopped a site that had just begun to serve

**Found by** a fixer (a model), as one failure in three runs of `TestAddedNodeThatMissedARestoreKeepsItsMapToItself` under load. A restored leader obeyed a node that was added after the backup, and stepped down for good.

**Cause.** A node ignores such an objection once it has served, but only its heartbeat timer recorded that. An objection before the next timer ended the serving that the timer would have seen.

**Fix.** It also records it before it judges a verdict.

**Cost.** None.

**Test.** `TestSiteThatHasJustServedIgnoresAnUnknownNodeThatMissedItsRestore` failed for all five seeds. The first test then passed 24 of 24 runs under load on Linux 7.3.
