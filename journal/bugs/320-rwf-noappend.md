# 320: a write with `RWF_NOAPPEND` was appended (partly fixed)

**Found by** the independent tester of the clients (a model), on one mount with no fault: the call succeeded, the range kept its bytes, and the new ones were at the end.

**Cause.** `fuse_write_flags` sends the descriptor's `O_APPEND`, and none of the call's flags. The mount appended each such write.

**Fix.** A write at the true end is right for both kinds. Any other is positional if `/proc` shows its call with that flag. Without `/proc`, it is an append only at a size that the kernel may have had (bug 306), and otherwise fails with `EOPNOTSUPP`,
as on kernels that lack the flag. Writing it at its offset would overwrite bytes if that record ever missed a size.

**What remains.** With io_uring, AIO or an untraceable caller, the flag at the kernel's own outdated size gives the same request as an ordinary append: `untraceable_noappend_write_is_appended.py`.

No reply stores the bytes rightly for both. Let two mounts have the exact size, and write at it at once. The second to arrive must go to the new end if it is an append, and stay at its offset otherwise, and `fuse_write_in` is the same.
So one of three must hold: ordinary appends fail, at most one mount has the exact size, which gives the others' appends the marker as their position (bug 310), or the flag is lost.

The kernel offers no other sign, and no repetition:

| Idea | Why it fails, by the source |
|---|---|
| `FOPEN_PARALLEL_DIRECT_WRITES`, under which an append takes the inode's lock exclusively | So does each write past the cached size (`fuse_dio_wr_exclusive_lock`). |
| Set the marker and reply with `ERESTARTSYS` | `fuse_dev_do_write` rejects errors from 512 on. `ESTALE` repeats only calls with a path. |
| Set the marker and reply with a count of 0 | Go's and Rust's libraries report that as an error. |

**Attempt, not kept.** Such a write failed with `EINTR`, and descriptors of untraceable openers got the marker at each recall, so that only concurrent writes were ambiguous. The script passed. But two mounts in PID namespaces, 40 ms apart,
each appended 60 lines at about 5 a second, and 15 of those 120 ordinary appends failed, against 0 without it (Linux 7.3.0). The shell and stdio do not repeat them, so a shared log would lose lines in plain use.

**Cost.** An append whose offset is not the cached size reads `/proc/TID/syscall`. Not measured.

**Tests.** `TestWriteWithNoAppendFlagIsNeverAppended`, `TestAppendAtAnyOutdatedKernelSizeSucceeds`, and `rwf_noappend_write_is_appended.py`.

## Moving a write only with proof

Once a mount served no untraceable caller by default, the third choice above became affordable: the writes that cannot be traced are those of io_uring, and no longer those of every shell.
A write leaves its offset only if that is the marker, or its traced call lacks the flag. Otherwise it gets `EAGAIN`. With `--allow-untraceable-callers`, a hidden caller's write is still appended.

- **Plain appends must not depend on memory or on timing.** Without `O_DIRECT` the kernel sends a WRITE only synchronously, so the thread's registers are those of this write, and nothing else is read. The old read of `/proc` gave up
  on a thread that had run for 1 ms, which a stolen virtual CPU can cause. That was harmless while an unknown call meant an append, so this one waits until the thread sleeps.
- **32-bit programs** have their `write`, `writev`, `pwrite64`, `pwritev`, `pwritev2` and `fcntl` decoded. A 64-bit thread can look like one, but no number is a write in both tables. Their `io_submit` fails closed.
- **The repetition must succeed.** With only `O_WRONLY` and `O_APPEND` descriptors a file gets no marker, so a repeated append would race with the other mounts again. After its first `EAGAIN` a descriptor therefore counts as a user of the size.
  Giving all of them the marker from the start would end that first failure too, and expose each `>>` to `SIGXFSZ`.
- That first `EAGAIN` can follow a change that has already returned. The history check allowed only an overlapping one. It now allows this once per descriptor, and only for io_uring.
- An append at the size that the lease shows now skips `/proc`. Before, that held only without a write lease, so a stream read `/proc` for each append.

**Two waits for the caller's own locks** turned up in the audit of these reads. Neither was reproduced.

| Wait | Change |
|---|---|
| After `WriteAtEnd` had failed, the write still excluded READ requests while the mount read the caller's buffer. A buffer in a mapping of the same file would fault, and wait for the write. | The write is suspended first. |
| `execve` waits for its AIO requests under `exec_update_lock`, which a read of `/proc/TID/syscall` takes (Linux 6.12, `exec_mmap` and `lock_trace`). | The read for a write with `O_DIRECT` is left behind if the thread is found in `execve` ([caller-memory.md](../caller-memory.md)). Linux 7.3 ends the old address space outside that lock, so `TestExecutionDuringAnAsynchronousWriteReturns` passes there without the change too. |

**Tests.** `TestOvertakenAsynchronousWriteIsMovedOnlyWithProof`, `TestOvertakenWritesOf32BitProgram` and `TestLockFromTheEndOf32BitProgram`.
