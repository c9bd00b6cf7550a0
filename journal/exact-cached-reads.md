# Why `read` does not use the page cache by default

## Problem

A warm scene load makes 55,000 direct reads of 360 bytes on average, which took 0.4 s of its 1.7 s. The pages of an open file are already revoked before its lease ends,
and a watchdog does that for a paused mount. So a read-only handle of a leased file looked as if it could use them.

## The invariant, and its counterexamples

Each `read` of up to 1 MiB returns the bytes that the file had at one instant during the call. `kernelmodel.Inode.ReadCached` is `filemap_read`, and `mountsim/cachedreads_test.go`
runs it against the real `kernelcache`, with every safeguard that mappings have.

| Result | First seed | Schedule |
|---|---|---|
| `[50 50 50 50 50 50 50 50 51]`, of a file that one write took from all 50 to all 51 | 20, with wake-ups delayed by up to 100 ms | The reader copies a batch of pages. A whole recall and the write pass. It then takes the next page. |
| `[1 2 3 0]`, of a file whose fourth block was never zeros | 8, with preemption and an opener that the mount cannot see | The reader takes the padded last page. The recall raises the size, which it then reads. |

The same calls on a file that does not change had no violation in 17,000 calls. The first schedule involves no size, so no treatment of `i_size` helps. Between two batches
the reader holds no page and no lock, and has no request in progress: nothing in the kernel shows that its call has begun.

## Ways to order a recall after such a reader

None was built.

| Idea | Why it fails |
|---|---|
| Evict with `posix_fadvise` until `cachestat` shows that the pages are gone | It proves that nobody holds a page, but the torn reader holds none. |
| Withhold the GETATTR of new reads, and wait until `/proc` shows each thread of the machine outside `read` | The lease ends whether or not a stalled thread has run. Its next page must then have the old version, while a page fault of another thread needs the new one. A buffered read of io_uring is in no thread's system call between its batches. |
| Fail the READ of a call that began before the recall | The call is short, which programs take for the end of the file. And another thread's READ can fill the page first. |
| Make the handle direct at the recall | `FOPEN_DIRECT_IO` is fixed at the open. `O_DIRECT` can be set through `pidfd_getfd`, but only in processes that the mount knows, which can see and clear it. |
| Pass reads through to an immutable copy of the version | A descriptor that is open must see later writes, and a passed read cannot be refused in a cut. |
| Let writers wait for the last close | An idle reader would block saves for good. |

Three smaller promises need the request too. Only a direct READ names its lock owner, whose lost lock must fail it. A frozen container stops the watchdog, so a cached read needs
`FUSE_AUTO_INVAL_DATA`, which lets any reply drop pages of every file of the mount. And a page of a file that several sites write waits for a turn among them, where a direct read does not.

## Choice

Handles stay direct, except those of sealed files and with `--cached-reads`. [Making the request itself cheaper](colocated-replies.md) was the next attempt.
