# 310: the size marker or an old size reaches applications (partly fixed)

**Found by** the independent testers of the mount and of known bugs (models), with no fault.

| Fixed | Cause | Fix | Test |
|---|---|---|---|
| `SEEK_END` on an `O_WRONLY`, `O_APPEND` descriptor | Such a handle did not count as a reader of the size, so a notification made the kernel ignore the reply. | Each GETATTR with a handle counts. | The script `seek_end_is_wrong_on_append_descriptor.py` |
| A lock relative to the end | The kernel adds its size, the marker, before the request. | A range near the marker is moved to the true end. | `TestLockFromTheEndFollowsARemoteChange` |
| `pwrite` at the marker appended (bug 415) | It looks like `RWF_APPEND`. | `EFBIG`, if `/proc` shows that offset as an argument. | `TestPositionalWriteAtTheMarkerFails` |

The fix of bug 305 first set the marker at each open after a truncation, which added to this bug. Such an open now reads the kernel's size back (`TestOpenAfterATruncationLeavesTheKernelTheTrueSize`).

**Not fixed:** `statx(AT_STATX_DONT_SYNC)`, `FIONREAD`, the position after an append, `SIGXFSZ`, and a lock from the end if only appenders have the file open. Their scripts still fail.

`fuse_update_get_attr` and `FIONREAD` read the size with no request and no lock. A file without a lease needs a size above all real ones, or `fuse_send_writepage` loses stores and `sendfile` ends early.
So these two have no complete fix while the marker exists.

An append reads the size under the inode's lock, so the mount could hold that lock from the recall until it has restored the size. That was not built. The lock is fair, so each appender that is queued when the recall
arrives still gets the marker, and the first one has already read a size that the other mount's change outdates. It would help only appends that overlap no other call, and each idle appender would have to fetch each remote change.
