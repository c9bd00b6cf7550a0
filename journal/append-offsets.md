# The offset of an append, and the position after it

## Problem

The kernel chooses an append's offset from its cached file size, before it sends a request. That size is outdated, or the marker of
[kernel-pages.md](kernel-pages.md), when another mount has just changed the file. The bytes of an `O_APPEND` write go to the true end in any
case. Four things were still wrong: the position afterwards, `SIGXFSZ`, a `RWF_APPEND` that overwrote, and a `SEEK_END` that waited 750 ms.

## What the kernel forces

The source is Linux 6.12 (`fs/fuse/file.c`, `dev.c`, `dir.c`, `fs/read_write.c`, `mm/filemap.c`, `io_uring/rw.c`). The experiments ran on
Linux 7.3, against a minimal server with one file of 100 bytes and direct handles, which printed each request.

| Source | Experiment |
|---|---|
| `fuse_direct_write_iter` takes the inode's lock and calls `generic_write_checks`, which reads the size. No request precedes that. | WRITE is the first request of an append. |
| The position is that size plus the length in the reply, and `fuse_send_write` rejects a longer one. | A reply of 51 bytes to a write of 1 gave `EIO`. |
| `fuse_dev_do_write` accepts no error from `ERESTARTSYS` on, so no reply restarts the call. | Writing that reply failed with `EINVAL`. After a reply of 0 bytes, `write` returned 0. |
| `generic_write_check_limits` compares the same size with `RLIMIT_FSIZE`. | With a limit of 50: `SIGXFSZ`, `EFBIG`, and no request. |
| `filemap_splice_read` and `fuse_direct_IO` return 0 at or above that size. | `sendfile` at offset 100 returned 0, with no request. |
| `fuse_update_get_attr` returns that size for `AT_STATX_DONT_SYNC`. | 100, with no request, although the attributes had expired. |
| `fuse_write_flags` does not pass `IOCB_APPEND`. | `pwrite` at 100 and `pwritev2` with `RWF_APPEND` sent the same 40 bytes of `fuse_write_in`. |
| `io_rw_should_reissue` repeats no `EAGAIN` in a worker thread, which is where an extending write ends. | The history check sees 5 to 27 such results per run. |

One number therefore serves two purposes. Without a lease it must be above every possible size, or reads end early and silently. An append needs
it exact. The marker gives the second a recognisable position or an error, and the first no wrong byte.

## Options for the position and `SIGXFSZ`

| Option | |
|---|---|
| A marker below the caller's `RLIMIT_FSIZE` | Not built. A file that outgrows it gives a false end of file, and a `pwrite` there would be taken for an append. |
| Send each new size to all mounts with an appender, and wait for them | Not built. It is exact only while no two appends overlap, and each append to a farm's log would wait for every mount that has it open. |
| Hold the inode's lock while the marker is set | Not built. The mount cannot see who waits for that lock, and a recall would depend on a lookup in the mount's own root, which can need a lease. |
| A second inode for appenders, by `ESTALE` at the open | Not built. The name would alternate between two inodes, and the other descriptors would show as deleted. |
| **Translate the position** | Built (`fusefs/position.go`). Each handle remembers where its last append at the marker went. A `read` from that position, or from within that record, returns the right bytes. One before it fails with `EOVERFLOW`. Both were a false end of file. |

Two sites 150 ms apart alternate 24 appends, each through one `a+` descriptor. The table counts the exact positions.

| Pause between appends | 0 | 0.1 s | 0.5 s | 1 s |
|---|---|---|---|---|
| 6469395 | 1 | 1 | 23 | 24 |
| Now | 11 | 11 | 23 | 24 |

Each inexact position now reads its own record, which none did. With an `open` for each append, 23 or 24 are exact in both versions.

## `RWF_APPEND` where `/proc` does not tell

If the size has changed during a write at the end, the mount reads the system call from `/proc`. Without the right to, it assumed a `pwrite`, so
an append overwrote the other mount's. It now fails such a write with `EINTR`, which Go and Python repeat; the repetition finds the marker.

- Failing every such write would break programs whose processes write disjoint ranges, on mounts where none uses `RWF_APPEND`. A write into a hole that
  has data after it therefore succeeds. If it was an append, the content is as if it had preceded the other mount's write.
- A write that arrives over 20 ms after the marker, and not behind a READ, still counts as a `pwrite`. Taking the inode's lock after each
  marker would prove that no older write is on its way. It needs the same lookup in the root, and a notification that can discard a reply with new permissions.
- Keeping the marker whenever a mount lacks the write lease would also end the `EAGAIN` of io_uring. Each `SEEK_END` and each fault of the last page
  would then need that lease.

## The wait of `SEEK_END`

Python's `open(path, "a")` seeks to the end. After an append at an outdated size, the mount recorded only that the kernel's size was uncertain.
The next `SEEK_END` then lowered it, which must wait for the previous attribute timeout. But the size was too low, not too high. The mount now records
the highest size that the kernel may have, and lowers only if that exceeds the file's. I had expected to need a way of ending the timeout early.

`tools/scenebench/run.py farm --scale 0.1`, alternating on a busy machine: the p95 of a log append was 0.55, 1.00, 1.01 and 1.13 s at 6469395, and is 0.30, 0.36, 0.49
and 0.14 s. The second build also has other changes of that day.
