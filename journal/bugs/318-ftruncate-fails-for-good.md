# 318: `ftruncate` of an untraceable caller failed with `EINTR`

**Found by** the independent tester of the fix of bug 306 (a model), which caused it.

**Causes.** The size before the mount's own truncation counted as one that the kernel may have. And the first SETATTR used up the probe of a second truncation: I had assumed that the kernel sends the probe under the inode's lock, but it does so before.

**Fix.** A probe is not used up. The safety is in the recorded sizes, which each truncation resets to its result.

**Tests.** `TestCallsAtTheSizeBeforeAnOwnTruncationSucceed`, `TestTruncationThatWaitsForAnotherSucceeds`.
