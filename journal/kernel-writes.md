# Writes that the kernel splits, reorders or undoes

All experiments ran on Linux 7.3. The source that was read is `fs/fuse` of 6.12, and excerpts of later versions.

## The truncation after a failed asynchronous write

A failed `io_submit` cut another site's 1,000,007 saved bytes to 15. When an extending write fails, `fuse_direct_IO` calls
`fuse_do_truncate`, which sends SETATTR with the kernel's cached size. That request has the same fields as the one of
`ftruncate`: `update_mtime` leaves the time out of both.

| Option | Result |
|---|---|
| Refuse the size change that follows a failed WRITE | It also refuses the `ftruncate` with which a program cleans up after `ENOSPC`. It misses writes that fail inside the kernel: an unreadable buffer (`EFAULT`) truncated the file with no WRITE at all. |
| No `ASYNC_DIO` | `fuse_do_truncate` does not depend on it. |
| Accept the request only after the same thread has read `security.capability` | Chosen. `do_truncate` reads it, unless the mount has `HANDLE_KILLPRIV_V2`; `fuse_do_truncate` does not. |

The first version let each WRITE discard its thread's read, which races with `ftruncate` after an asynchronous write. Without that,
the test failed again: `open` with `O_TRUNC` also reads the attribute, and sends no SETATTR. That read is now ignored.
Remaining: a thread that reads the attribute itself, and whose next change of that file is an asynchronous write that fails
inside the kernel. Outside the mount's PID namespace, any earlier read counts, that of `ftruncate` or `O_TRUNC` too.

## The order of an asynchronous append

With `ASYNC_DIO` the kernel queues all parts of a call at once. Each part of an append goes to the true end of the file,
so concurrent workers stored 17 of 20 appends of 8 MiB out of order.

The first fix dropped the capability. fio at queue depth 32, operations per second, three alternating runs on a machine with a load of about 130:

| Case | With `ASYNC_DIO` | Without | With, and ordered parts (later runs) |
|---|---|---|---|
| 4 KiB random reads, remote, libaio | 214, 222, 225 | 6, 6, 6 | 226, 222, 218 |
| The same, io_uring | 222, 226, 223 | 6, 6, 6 | 224, 221, 217 |
| 4 KiB random reads, local, libaio | 148k, 169k, 205k | 1.5k, 3.2k, 4.1k | 172k, 145k, 135k |
| The same, io_uring | 201k, 186k, 226k | 30k, 21k, 38k | 206k, 191k, 170k |
| 4 KiB random writes, local, libaio | 8.1k, 7.9k, 7.7k | 5.5k, 6.5k, 5.0k | 8.6k, 6.0k, 5.1k |

In the later runs the old program had 181k, 176k and 160k local libaio reads, and 7.7k, 5.9k and 5.5k writes.
The guess that io_uring would hide the loss behind its worker threads was wrong. Without the capability (commit cdadd61), the
history checker also found that a short io_uring read repeats the file's bytes until the buffer is full.

The parts leave the kernel's queue in order, and the inode's lock admits one append at a time. A part therefore waits for each
worker that may have read a WRITE of that inode with a lower offset. If one part fails, so do the later ones.

## How much of a call is atomic

`fuse_direct_io` ends a request at `max_write` bytes or `max_pages` pages. `fuse_get_user_pages` counts each page that each segment
touches, so an unaligned buffer of 1 MiB has 257 and a `writev` of 300 single bytes has 300. No field says that another part
follows. `process_init_reply` clamps `max_pages` to the connection's `max_pages_limit`, which is 256. From Linux 6.13
it is the value of the sysctl `fs.fuse.max_pages_limit` at `mount(2)`.

| Option | |
|---|---|
| Guess from a request's length that another part follows | A guess cannot be a guarantee: 256 bytes can be a whole call. |
| A file in `sysctl.d` | It helps only packaged hosts, and lets every user's FUSE server pin more memory. |
| Raise the sysctl during `mount(2)`, and restore it | Chosen. It needs root, and leaves any value but the default alone. |

The mount asks for 256 + 2 × 1,024 pages, which covers 1 MiB in any `IOV_MAX` segments. `TestKernelWritePaths` tore such calls in its first
0.4 s before, and tears none now.

## Workers

With a limit of 1,024 workers, all of them could be in notifications that wait for a READ. Reserving workers for page requests is not
enough: a write-back can wait for a SETATTR, and a name's invalidation for a LOOKUP. The limit is gone, since each blocked
handler stands for a blocked caller. Beyond 256 workers, a handler keeps a copy of its request instead of a buffer of 1 MiB.

## Privileges

The kernel clears nothing in a direct write, and the mount used the mode that it had last sent to the kernel. Clearing in the commit's
log entry would also clear a `chmod u+s` that follows the write, as in `cp -p`. A write builds on a leased inode, so it checks that one,
and first sends a mutation that clears the bits at the owner. A truncation clears them in its own log entry.
