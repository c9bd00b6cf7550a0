# 306: a failed asynchronous write truncated another site's bytes

**Found by** the independent tester of known bugs (a model): 1,000,007 saved bytes became 7.

**Cause.** `fuse_do_truncate` undoes a failed extending write by the same SETATTR as `ftruncate`, with the kernel's cached size. The mount accepted it after any read of `security.capability` by that thread, and
all threads of another PID namespace counted as one that never used its reads up.

**Fix.** If `/proc` shows `ftruncate` or `io_submit`, that decides. Otherwise the request needs a probe, a request for the length of that attribute. A probe gives the kernel the present size, and the mount records each size that the kernel has from then on.
The kernel's own truncation has one of those. Such a request changes nothing if the file has that size, and otherwise fails with `EINTR`.

Telling the application's read by its buffer size alone would have passed the reproduction, but `getfattr` probes exactly as the kernel does.

**What remains.** Without `/proc`, the kernel can read its size, stall, and send it after another thread's probe and another mount's change. The requests are then those of a real `ftruncate`. This was not provoked.

**Cost.** Without `/proc`, an `ftruncate` to the present size leaves `mtime` alone, and fails with `EINTR` if another mount changes the size during it.

**Tests.** `TestFailedAsynchronousWriteTruncatesNothing`, `TestTruncationToTheKernelsOutdatedSizeSucceeds`.
