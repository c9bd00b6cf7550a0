# 328: a pause within a large append tore it silently

**Found by** the independent tester of the core (a model): the mount was fenced between two committed parts, another mount appended, and the call returned its whole length.

**Cause.** The next part acquired a new lease. Nothing was unsaved, so no handle had a failure.

**Fix.** A write that may continue a call fails with `EINTR` unless it has the lease of the previous part, so the call is short. Two other paths released the lease within a call, and no longer do: the first commit of a new file, and a failed wait for the inode's lock.

**Cost.** After a lost lease, a new call that continues one of exactly 1 MiB fails once too, unless `/proc` shows that it begins there.

**Tests** (Linux 7.3.0). `TestContinuationNeedsTheLeaseOfTheEarlierParts`, and `large_append_is_torn_by_pause.py`, which failed before.
