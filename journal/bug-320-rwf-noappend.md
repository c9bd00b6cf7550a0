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
