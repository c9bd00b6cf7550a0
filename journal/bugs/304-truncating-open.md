# 304: `open(O_TRUNC)` beside a write left the kernel the size 0

**Found by** the independent tester of histories (a model): a false end of file, `SIGBUS`, and an `RWF_APPEND` at offset 0.

**Cause.** With `ATOMIC_O_TRUNC`, the kernel sets its size to 0 at the reply to OPEN, and again in `fuse_do_setattr`, after any wait for the inode's lock and without a request. A write in between was forgotten.

**Fix.** The mount no longer asks for that capability. The truncation is a SETATTR under the inode's lock, like any other.

**Cost.** Overwriting a file takes one more mutation, since the truncation no longer brings the write lease. The reviewer (a model) measured a median of 484 ms instead of 327 on a link of 150 ms.

**Test.** `TestWriteDuringATruncatingOpenLeavesTheKernelTheTrueSize`.
