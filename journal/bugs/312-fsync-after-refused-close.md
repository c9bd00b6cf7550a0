# 312: `fsync` succeeded although a refused `close` had lost its bytes

**Found by** the independent tester of the mount (a model): a cut, a refused `close`, a reader that fences the mount, and a successful `fsync` after the heal.

**Cause.** The loss was recorded only on the handle, which the `close` had ended.

**Fix.** If the last close of a handle was refused, the loss is also recorded for the file, as that of a buffered create is for its directory. The next `fsync` reports it, and so does each on a handle that was open at the time.

**Cost.** A program that saves the file again gets that `EIO` once from its `fsync`.

**Checker.** The history check rejected that `EIO` in a run of `TestPromisesHoldUnderLoadAndFaults`, 10 s after the logged loss. It now accepts it after a refused `close` of that file on that mount,
unless an earlier `fsync` has told the outcome (`TestSyncReportsARefusedCloseOnce`).

**Test.** `TestSyncReportsWritesThatWereLostAfterARefusedClose`.
