# Bug 514: a copy without space fetches for ever

**Found by** the independent tester of operations (a model).

**How it showed.** A copy that did not fit fetched 400 MiB in 30 s, without end.

**Cause.** It retried every 2 s, and reads before it stores.

**Fix.** After `ENOSPC` it checks the space first, and backs off like a move. Repeating the command ends the delay.

**Test.** `TestCopyWithoutSpaceBacksOffUntilItsCommandIsRepeated`.
