# 326: after one failed write, those at the following offsets failed for good

**Found by** the independent tester of the core (a model): a recorder that skipped a refused frame got `EHOSTUNREACH` for each later one, long after the heal.

**Cause.** The parts of an asynchronous append are sent at once, so those after a failed one must fail too. The mount took each write of that thread at the next offset for such a part, and nothing ended the record.

**Fix.** The failure is kept only after a part that reaches one of the kernel's limits, and only until the mount has had the inode's lock, which proves that the call has sent all its parts. It shares the record of a stalled write.

**Cost.** The error of such a part is returned 50 ms later, so that the mount is queued for the lock before the thread's next call. If the mount is slower, that call can repeat the error once.

**Tests** (Linux 7.3.0). `TestWriteAtTheEndOfAFailedOneSucceeds` fails without the fix. `old_error_repeats_after_heal.py` passes.
