# Bug 008: `TestNothingIsStaleBetweenAnyTwoMounts` failed once

**Found by** a run of CI on Linux 7.3.0: "initial file is not visible after 30s", and a read of 4,096 bytes with other content.

**Cause**, inferred. The test starts 42 workloads at once, and each named its directory by the process and the time. Two with one name overwrite each other's file. In 176 of 20,000 such starts, two goroutines read the same nanosecond.
With forced collisions, two of three runs gave exactly that message. The failed run's directories were not kept, so its collision is not proved. Treat a recurrence as a stale read.

**Fix.** The name has 64 random bits. The tests no longer poll for the initial file, which would have hidden a stale first read.

**Check** by an independent reviewer (a model). With one writer, the file's only older states are absent and empty, so 4,096 other bytes are no stale read. Four of its seven forced collisions gave the message,
and 336 workloads with distinct names and no polling had no mismatch.
