# 320: a write with `RWF_NOAPPEND` was appended (partly fixed)

**Found by** the independent tester of the clients (a model), on one mount with no fault: the call succeeded, the range kept its bytes, and the new ones were at the end.

**Cause.** `fuse_write_flags` sends the descriptor's `O_APPEND`, and none of the call's flags. The mount appended each such write.

**Fix.** A write at the true end is right for both kinds. Any other is positional if `/proc` shows its call with that flag. Without `/proc`, it is an append only at a size that the kernel may have had (bug 306), and otherwise fails with `EOPNOTSUPP`,
as on kernels that lack the flag. Writing it at its offset would overwrite bytes if that record ever missed a size.

**What remains.** With io_uring, AIO or an untraceable caller, the flag at the kernel's own outdated size gives the same request as an ordinary append: `untraceable_noappend_write_is_appended.py`.
The only safe reply is an error, and that would fail each append to a shared log from such a caller after another mount's append. With the marker for those descriptors too, their position would always be wrong (bug 310), and an append that the recall overtakes would still be ambiguous.

**Cost.** An append whose offset is not the cached size reads `/proc/TID/syscall`. Not measured.

**Tests.** `TestWriteWithNoAppendFlagIsNeverAppended`, `TestAppendAtAnyOutdatedKernelSizeSucceeds`, and `rwf_noappend_write_is_appended.py`.
