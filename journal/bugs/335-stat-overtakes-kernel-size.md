# 335: `stat` reported a size that the kernel did not have yet

**Found by** the fixer of 321, in the output of an independent tester's script for large appends. A page fault below the size from `fstat` got `SIGBUS`, and `sendfile` returned 0 (Linux 7.3.0-fc-v793).

**Cause.** The mount assumed that the kernel raises its size at the reply to a WRITE, and so did not raise it before a GETATTR. The kernel does that at the end of the call, which further parts or the commit of `O_SYNC` delay.
It takes a reply that the kernel does not store, presumably after a race with another one: a single `stat` did not show it.

**Fix.** Such a WRITE no longer counts as having raised the size. In runs of 15 s, 57 and 14 reads failed before, and at most 1 after.

**What remains** (313). The same can happen between the reply to the last part and the moment at which its thread runs. Raising the size after every extension would end that, and was not tried.
Beside appends of 2 MB on four busy cores, one `sendfile` returned 0 and one page fault failed in 1,264 reads after `fstat`, both at the end of the second part of an append; neither was traced (Linux 7.3.0-fc-v892).
`sendfile_misses_stalled_append.py` shows the race after a `pread`. After a single `fstat` it does not, because the kernel stores that reply.

**Cost.** The first `stat` or `open` after such a write sends three notifications.

**Tests.** `TestSizeIsRaisedBeforeAStatWhileTheKernelDelaysThat`, and `stat_overtakes_kernel_size.py`.
