# 310: the size marker or an old size reaches applications (partly fixed)

**Found by** the independent testers of the mount and of known bugs (models), with no fault.

| Fixed | Cause | Fix | Test |
|---|---|---|---|
| `SEEK_END` on an `O_WRONLY`, `O_APPEND` descriptor | Such a handle did not count as a reader of the size, so a notification made the kernel ignore the reply. | Each GETATTR with a handle counts. | The script `seek_end_is_wrong_on_append_descriptor.py` |
| A lock relative to the end | The kernel adds its size, the marker, before the request. | A range near the marker is moved to the true end. | `TestLockFromTheEndFollowsARemoteChange` |
| The same if only `O_WRONLY`, `O_APPEND` descriptors are open | Their file gets no marker, so the kernel adds an outdated size. | The mount reads `l_whence` from the caller's memory. | `TestLockFromTheEndOfAnAppendOnlyDescriptorFollowsARemoteChange` |
| `pwrite` at the marker appended (bug 415) | It looks like `RWF_APPEND`. | `EFBIG`, if `/proc` shows that offset as an argument. | `TestPositionalWriteAtTheMarkerFails` |

The fix of bug 305 first set the marker at each open after a truncation, which added to this bug. Such an open now reads the kernel's size back (`TestOpenAfterATruncationLeavesTheKernelTheTrueSize`).

**Not fixed:** `statx(AT_STATX_DONT_SYNC)`, `FIONREAD`, the position after an append, and `SIGXFSZ`. Their scripts still fail. A lock from the end of an append-only descriptor is still wrong for an untraceable caller. If its start is negative at the outdated size, `flock64_to_posix_lock` returns `EINVAL` before any request (`lock_before_end_is_rejected.py`). The marker would end both, and give each `>>` the risk of `SIGXFSZ`.

## Why no complete fix exists

In Linux 6.12, `do_vfs_ioctl` (`FIONREAD`), `fuse_update_get_attr` (`AT_STATX_DONT_SYNC`), `generic_write_checks` (the append's offset and `RLIMIT_FSIZE`), `filemap_splice_read` and `filemap_fault` all read the one `i_size` before any request.
On Linux 7.3.0, with the mount process stopped and a file of 100 bytes, `FIONREAD` and `statx` returned 100, `sendfile` at 100 returned 0, and an append under a limit of 50 gave `EFBIG`. Only `pread` waited.

- In a cut, the other side may extend the file, and this mount cannot learn the size. Each size that the file has had then gives `sendfile` a false end of file, which breaks P2. Each other size is wrong for `statx` and `FIONREAD`, which the mount cannot make fail.
- Two mounts can both have the exact size and append at once. Both kernels have then computed the same position, and no reply changes it or restarts the call ([append-offsets.md](append-offsets.md)). Only failing one append would be exact.

## Attempt: hold the inode's lock from the recall until the kernel has the new size (not kept)

It passed `append_position_is_marker.py` and `append_raises_sigxfsz.py`, which test the first append after one remote change. With two sites 100 ms apart that kept a log open after a burst of appends, 0 of 6 alternating appends
and 0 of 6 concurrent pairs had exact positions, as without it. Probably the lease was withheld, so that no further recall came. Demanding it would make each append wait for each mount that has the log open, and would help neither case above.
