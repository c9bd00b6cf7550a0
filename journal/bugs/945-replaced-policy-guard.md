# Bug 945: a `chmod` did not restrict the snapshots of a replaced policy

**Found by** an independent tester (a model). Root had repeated a user's `protect`.

**Cause.** The schedule restricted only the snapshots of the present policy's user.

**Fix.** Root's policy restricts each snapshot of its tree that has its first name and is in its snapshot directory. It still removes only its own.

**Cost.** One log entry for each such snapshot and restriction.

**Test.** `TestPolicyOfRootRestrictsTheSnapshotsOfAnEarlierPolicy`.
