# Bug 008: `TestNothingIsStaleBetweenAnyTwoMounts` failed once

**Found by** a run of CI on Linux 7.3.0: "initial file is not visible after 30s", with different content in all 4,096 bytes.

**Cause**, inferred. The test starts 42 workloads at once, and each named its directory by the process and the time. Two with one name overwrite each other's file. In 176 of 20,000 such starts, two goroutines read the same nanosecond.
With forced collisions, two of three runs gave exactly that message. The failed run's directories were not kept, so its collision is not proved. Treat a recurrence as a stale read.

**Fix.** The name has 64 random bits. The checks are unchanged.
