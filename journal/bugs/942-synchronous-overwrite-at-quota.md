# Bug 942: a larger overwrite with `O_SYNC` left a file empty at a quota

**Found by** an independent tester (a model). The fix of 860 had admitted the truncation.

**Cause.** A refused synchronous write has no effect, so no prefix was kept.

**Fix.** The mount repeats it with the bytes that the file may regain, and returns that short count, as a local disk does.

**Open.** An overwrite that starts with `ftruncate` to a larger size still ends empty: the call cannot succeed in part, and admitting it would let any truncated file grow without a bound. So does one with `O_DIRECT` and `O_SYNC`, whose later parts can be in flight.

**Cost.** A second commit after such a refusal.

**Test.** `TestTruncatedFileRegainsItsSizeAtAQuota`.
