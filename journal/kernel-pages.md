# Pages and the cached size of an open file

## Problem

`read` is direct, but `mmap`, `sendfile`, `splice` and `copy_file_range` use the page cache, and those calls,
asynchronous reads and `RWF_APPEND` use the kernel's file size. None revalidates. On b8319d9, with no fault:

| Symptom | Cause |
|---|---|
| A mapping stayed old for good in 13 of 60 trials; up to 29 of 40 reads were a version behind | Pages were filled without a lease, and dropped 20 ms later or never. A recall was acknowledged after 500 ms in any case. |
| Old bytes for as long as a cut lasted | Nothing ran at the end of a lease. |
| A false end of file, and `RWF_APPEND` over a saved append | `filemap_splice_read`, `fuse_direct_IO` and `generic_write_checks` read `i_size`, which a recall left alone. |
| Zeros in 1% of copies | `fuse_read_update_size` ignores a short READ after any notification or other reply, and its padding is then data. |

The kernel source read was of the 7.x series (`fs/fuse/file.c`, `notify.c`). Experiments ran on Linux 7.3, on 32 shared cores at
load averages of 50 to 230.

## Design

An open file is *covered* by a lease, or *revoked*: no pages, and a size of 3 × 2^60, so that each of those calls sends a request.
A recall revokes it, and so does a timer 500 ms before the lease ends. A closed file keeps its pages until an open finds another version.

- **Pages only under a lease.** Owners withhold leases while mutations stream in, so a read can demand one, and takes a turn among the writers.
- **Dropping around READs.** A notification blocks behind a locked page, whose READ waits for a lease, which waits for the recall.
  Those pages are empty, so the drop leaves them out and the READ reads again. A notification that blocks all the same is left behind.
- **Lowering the size.** No notification can. The mount looks up a name in an unlisted directory of its own root and answers with the file's inode, then reads the size back.
  The thread has its own descriptor table, so a killed mount still closes the device. A probe at mount time raises and lowers the size of a spare inode.
- **Ignored replies.** A notification just before a reply makes the kernel store nothing, while `stat` returns the reply's values. That
  keeps the marker without a lease. It also removes the wait for the previous attribute timeout, unless the permissions have changed.

| Rejected | Why |
|---|---|
| Fill without a lease and drop at once | A later call can win the race with the drop. |
| Fail a short READ that may have raced | Only a read-ahead is repeated. A fault with `MADV_RANDOM` would get `SIGBUS`. |
| Answer held READs and repeat the drop | A thread that faults in a loop is back before each repetition. |
| The marker for descriptors with `O_WRONLY` and `O_APPEND` | They need none, and it would become their position. |

## Wrong guesses

- Lowering seemed to be one step. With four `sendfile` threads and a size that alternated between 100 and 20,000, all 6 runs of 5 s had zeros
  from offset 100. The first explanation was a thread that holds the padded page while it waits for the next one. That is possible, and such READs
  are now answered before the marker is set, but the zeros stayed. The thread that stores a size calls `truncate_pagecache`, waits for the
  READ, and zeroes the rest of the page, by then of a later version. A recall now serves READs under the old lease until its lookups have
  returned, and other replies do not lower the size. Then 0 of 6 runs had zeros.
- `ftruncate` hung: it waits for the same page with `FUSE_I_SIZE_UNSTABLE` set, during which the kernel ignores every lookup. A contended
  truncation is now answered with the marker, which the kernel takes as no change. If it happens anyway, the READ fails after 2 s.
- The names were first in the root itself. A lookup held the root's lock while it waited for a READ, the expiration of a name queued for
  that lock, and the lookups that the READ needed queued behind the expiration. After a node's failure, one mount stalled for 28 s, 4 s at a time.
- The demand for a lease first applied to the reads of a writer too, and deadlocked the seeded simulation: no recall may wait for such a read.
- **The kernel raises its size after each write.** After an asynchronous one it does so only if the write was an extension when it was submitted, which none is
  under the marker. If a `sendfile` replaced the marker while the write waited for its lease, the old size stayed, and the next `sendfile` ended early.
  The independent check found it. The mount now raises the size itself after a write that may have preceded a decrease.

## Local writes and contended files

The history check found these once all system calls were in it.

| Symptom | Cause | Fix |
|---|---|---|
| `splice` returned zeros for a block that its own mount was appending | First taken for a stall beyond the 1 ms that a local append waited. But no stall is needed: between the write and its reply, the second lookup of a READ can store the new size over the old padded page. | A hook under the write lease drops that page and waits 20 ms before the write takes effect. Short READs and lookups wait for its reply. |
| `EIO` from `splice`, during an append of the same mount | A lookup of the old size was still waiting to zero the page. | The same hook waits for the lookups. |
| `SIGBUS` without a cut | During a mutation of the mount, attributes have no horizon, so every lookup was ignored, which counted as a truncation. | Lookups use the kept lease. Only an unfinished truncation ends the wait. |
| An io_uring `RWF_APPEND` overwrote a saved append, twice in 160,000 operations | The kernel had read the size before a recall, and the WRITE arrived after the marker, so it passed for a `pwrite`. | The last 16 sizes are kept. `fuse_direct_IO` blocks its caller only for a write past the cached size, so `/proc/TID/wchan` tells which size the kernel saw. |
| Calls of 10 to 16 s | See below. | |
| A position above 2^61 after each append, for good | Nothing but a read replaced the marker. | A file with an `O_APPEND` handle fetches its size after each recall. |

`bench promises --profiles methods,rwf-append --faults clock-jump --duration 50s`, calls on the appended files, in seconds, one run each at a load of about 100:

| | Page reads: median | p99 | Longest | Appends: p99 |
|---|---|---|---|---|
| Before | 0.24 | 8.6 | 12.2 | 3.2 |
| A recall waits for the following READs of a call, whose bytes are prefetched | 0.16 | 7.1 | 10.1 | 4.1 |
| And the next writer yields to a demanded lease | 0.20 | 3.2 | 5.4 | 3.1 |

The guess that each READ of a call cost one turn among the writers explained only a small part. A trace showed single READs whose demands
returned without a lease four times in a row: the owner granted it between two writers, and the next one's recall overtook the grant.
The simulation of that case also found that two writers at a proxy could keep a demand waiting for good.

Three more causes showed only under faults. A heartbeat's reply repeats the recall, and ended half of the waits early. A lookup that lowers the size
writes dirty pages back, which waited for the write lease: 25 of 19,000 revocations took their whole timeout of 2 s, and 0 of 13,000 once that WRITE returned
at once. And a fault in a Go program was refused again and again for 7 s; the inferred cause is the runtime's preemption signal (`refusal.go`).

Still open: at load averages of 250 to 450 on 32 cores, runs with all profiles had 6 to 25 calls above 10 s, appends as well as reads. At a site that is not
the owner, a demand waits for each write lease that the site's mounts have already requested, and so for the whole queue.

Two sites 150 ms apart took turns to append through `open(path, "a+")`. With pauses of 0.5 s and 1 s all 24 positions were exact; with 0.1 s or none, 2 of 24.
Leaving out the marker for such descriptors was rejected: the position would be plausible but still wrong, and `sendfile` would end early.
Failing the write with `EINTR` to have it repeated was too, because stdio does not repeat it.

## A truncation that a GETATTR undid

`TestOpenDescriptorsSeeLocalTruncations` gave zeros or `EIO` in about one of four runs at a load average of 60, and twice it hung. A truncation lowers the known bound of the kernel's size, so
attributes that were read just before it ask for a raise. The check for a truncation came before a wait for the pages, and the raise after it. Both are now under one lock
(`TestOlderAttributesDoNotUndoATruncation`). Afterwards 24 runs passed, four at a time on 8 cores.

## A thread that stalls with the padded page

`filemap_splice_read` takes its pages and then reads the size. A disk file system writes an append into that same page, so a late reader finds data. A direct write removes the page instead, and
the marker has no bytes at all.

| Option | Result |
|---|---|
| Keep these calls out of the page cache | Only `O_DIRECT` does that, which is the caller's choice. A kernel patch that does it for every direct handle is in Debian's 6.12.124 ([caller-memory.md](caller-memory.md)); Linux 7.3 here still uses pages. |
| Serve `FUSE_COPY_FILE_RANGE` | Not built. It helps one of the three calls, and the kernel then truncates the destination's pages with its size marked unstable. |
| `membarrier` as a grace period | Not built. It does not wait for a preempted thread. |
| Evict with `posix_fadvise`, which fails for a page in use | Not built. A local write has removed the page before its request arrives, and a pipe holds pages for any time. |
| Wait until each runnable thread of the file's last four openers has run for 100 µs | Built (`preemption.go`), for at most 1 s. It misses a process that inherited its descriptor, or is in another PID namespace. |

I could not provoke the zeros. Eight threads at nice 15 shared one core with a busy loop, and made 6.7 million `sendfile` calls at the end of a file during 372 appends, with none even
without that wait. The kernel ran with `preempt=none`, which could not be changed, so only a stall of the virtual CPU can separate the two steps there. The wait is for preemptible kernels,
and rests on their source and a unit test. In that experiment it raised the time of an append from 23 to 62 ms.

## Figures

Two mounts at one site, three alternating runs.

| | Before | After |
|---|---|---|
| First `stat` after the other mount's append, median ms | 744, 744, 745 | 0.9, 1.0, 1.2 |
| Warm `open`, `mmap`, read and `close` of 213 bytes, median µs of 25 passes over 500 files | 319, 316, 248 | 322, 323, 256 |

`fuse_file_mmap` drops all pages at each `mmap` of a direct handle, so only `sendfile` and `--cached-reads` gain from pages that outlive a close.

## What the kernel forces

- Pages have no timeout, so a paused or killed mount process leaves them in use. [Another process](mount-watchdog.md) drops them.
- `stat`, `SEEK_END` and `filemap_splice_read` read the size some instructions after their check, under no lock. The marker is set 20 ms after the
  last such check can have happened, and later, up to 250 ms, while a thread that was just answered is runnable.
- `fuse_direct_io` removes the pages of a write before it sends the request, so not even their reference counts show who still holds the padded one.
- The position after an append is the kernel's size plus the length, and the reply has no field to correct it.
- `fuse_write_flags` does not pass `IOCB_APPEND`. An `RWF_APPEND` that began at the exact size looks like a `pwrite` there. If the size has changed once
  the write lease arrives, `/proc/TID/syscall` tells for `pwritev2`, and the control blocks in `/proc/TID/mem` for `io_submit`. io_uring
  gets `EAGAIN`. Refusing only a write that would overwrite bytes was not enough: the history check found an append in a hole. Keeping the marker whenever the mount lacks the write lease would be exact, but each `SEEK_END`
  and each fault of the last page would then need that lease. It is not built.
- Lowering the size still waits for the previous attribute timeout, up to 750 ms. A lookup of the old attributes during the recall would end that timeout. It is not built.
