# Bug 520: `seal` no longer gives up after 5 minutes

**Found by** the independent tester of operations (a model).

**How it showed.** During a snapshot over a slow link, a save in the source was still blocked after 345 s.

**Cause.** The limit had been the fence of a mount that answers, which the fix of bug 602 removed.

**Fix.** The mount ends its own seal after 5 minutes, as an interruption does, and reports `ETIMEDOUT`. The wait for copies holds nothing back, and is not limited.

**Test.** `TestSealGivesUpAndReleasesItsSource`. The script `sealing/seal_has_no_timeout` takes 6 minutes.
