# 306: a failed asynchronous write truncated another site's bytes

**Found by** the independent tester of known bugs (a model): 1,000,007 saved bytes became 7.

**Cause.** `fuse_do_truncate` undoes a failed extending write by the same SETATTR as `ftruncate`, with the kernel's cached size. The mount accepted it after any read of `security.capability` by that thread, and
all threads of another PID namespace counted as one that never used its reads up.

**Fix.** If `/proc` shows `ftruncate` or `io_submit`, that decides. Otherwise the request needs a probe, a request for the length of that attribute. A probe gives the kernel the present size. The mount records each size that the holder of the inode's lock may have read (`kernelcache/readablesize.go`).
The kernel's own truncation has one of those. Such a request changes nothing if the file has that size, and otherwise fails with `EINTR`.

Telling the application's read by its buffer size alone would have passed the reproduction, but `getfattr` probes exactly as the kernel does.

The first fix began that record anew at each probe. The kernel could then read its size, stall, and send it after another thread's probe and another mount's change; with a delayed SETATTR, 3 saved bytes became 1.
The undo holds the inode's lock throughout, so a size now leaves the record only when this mount's own write or truncation has replaced it under that lock, or when the mount has taken the lock itself. An untraceable probe does that if older sizes are recorded.

**Cost.** Without `/proc`, an `ftruncate` to the present size leaves `mtime` alone, and one to a recorded size fails with `EINTR`. `fallocate` sends its probe under the lock, and so waits 250 ms after another mount's change.

**Tests.** `TestFailedAsynchronousWriteTruncatesNothing`, `TestTruncationToTheKernelsOutdatedSizeSucceeds`, `TestDelayedUndoOfAFailedWriteTruncatesNothing`.
