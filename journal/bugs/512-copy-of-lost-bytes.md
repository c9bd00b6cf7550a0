# Bug 512: a copy of lost bytes never ends

**Found by** the independent tester of operations (a model).

**How it showed.** A copy of an incomplete tree retried its first batch every 2 s, and `--wait` never returned.

**Cause.** One lost extent failed its batch.

**Fix.** The rest is copied, the search backs off to 30 minutes, and the commands fail with `EIO`.

**Not changed.** `unseal` of such a tree fails and names the lost file. Its other files can be copied out.

**Test.** `TestCopyOfAnIncompleteTreeTakesTheRestAndFails`.
