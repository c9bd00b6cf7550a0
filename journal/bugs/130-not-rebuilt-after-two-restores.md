# Bug 130: a node was not rebuilt after two restores

**Found by** the independent tester of the latest fixes (a model). One node missed the first restore, and another the second. That one stayed `starting` while the first led.

**Cause.** The fix of [bug 127](127-abandoned-nodes-take-over.md): a node yields to no peer that has missed its restore. Here its own restore had been abandoned.

**Fix.** It yields if that peer says the same of it, and it obeys the objection of a third node. The objection alone does not suffice: a restored node also obeys a node that was added after the backup.

**Cost.** None.

**Tests.** `TestNodeIsRebuiltByALeaderThatMissedItsEarlierRestore` and `operator/node_is_not_rebuilt_after_two_restores` fail without the fix and pass with it, on Linux 7.3.
