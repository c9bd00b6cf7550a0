# 343: a descriptor with lost writes truncated another mount's save

**Found by** a review of the code (a model), and reproduced by the fixer. A paused mount lost a write, another mount saved 31 bytes, and `ftruncate` on the old descriptor cut them to 5 (Linux 7.3.0-fc-v892).

**Cause.** A write checks its handle for lost writes. A truncation checked only for lost locks, on a mount and in the Go client.

**Fix.** It makes the same check, after its commit and under the writer's lock, because a background commit can discover the loss while it waits. A truncation by path has no handle, and is unchanged.

**Cost.** Such a descriptor cannot shorten its file, also after `ENOSPC` has discarded its writes. Open the file again.

**Tests.** `TestTruncationFailsThroughAHandleWithDiscardedWrites` and `ftruncate_follows_lost_writes.py`.
