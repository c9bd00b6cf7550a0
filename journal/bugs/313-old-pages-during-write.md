# 313: old pages after `read` had returned the new bytes (one case of several)

**Found by** the history check, and listed again by an independent tester (a model).

**Cause.** The mount dropped a written range after the write had taken effect. A page that was filled just before stayed in use until then.

**Fix.** The range is also dropped before the write takes effect, and a READ that overlaps it waits until the write has ended.

**Cost.** One more notification per write of a file that has pages. Not measured.

**Test.** `TestOverwrittenPageIsNotCachedWhileTheWriteTakesEffect`. It replaces the check that an overwrite drops nothing before its effect.

## A write above 1 MiB was torn (fixed)

**Found by** the independent tester of known bugs (a model): another mount's append landed inside one of 8 MiB.

**Cause.** `fuse_direct_io` splits the call, no field says that another part follows, and the mount released its write lease between two parts.

**Fix.** After a WRITE that reaches one of the kernel's limits, the lease is kept until the call has ended. `fuse_direct_write_iter` holds the inode's lock over all parts, so a shorter part proves that, and so does any other request with that lock.
When a release is due, the mount takes the lock itself, and releases the lease before the next call's first part. A call that stalls for 2 s between two parts returns a short length instead, since it would block other mounts for good.
Reading the call's length from `/proc` was rejected: it fails for untraceable callers.

**Cost.** Other mounts wait for the whole call, and such a release takes a second commit. With the default limit of 256 pages, a `writev` or an untraceable write from 256 bytes on is never executed by the owner. Neither was measured.

**Tests.** `TestLargeAppendsOfTwoMountsStayWhole`, and `large_append_is_torn.py`. The stall and the limit of 256 pages have none.

## A read above 1 MiB was torn (fixed)

**Found by** the same tester. A read on the writer's own mount also saw the first parts of a large write.

**Cause.** `fuse_direct_read_iter` takes no lock, and its requests are those of consecutive reads of 1 MiB. Those must see a write that has returned between them, and the parts of one call must not.

**Fix.** Extents are immutable, so the list of slices is a snapshot that costs no copy. Each READ of 1 MiB leaves one for the thread's next READ, in the order of their arrival. If that continues it and the file has changed:

| Case | Reply |
|---|---|
| `/proc` shows a new call, or the earlier parts are unchanged | The present bytes |
| This part is unchanged | The present bytes, and the old snapshot stays |
| `/proc` shows the same call | The snapshot's bytes, or `EINTR` if their extents were freed |
| The call is unknown | `EINTR`, which is right for both: it makes a longer call short |

A read that finds a large write of its own mount in progress waits for its end. If the next one has begun by then, the read takes the snapshot from before that one, so a stream cannot starve it.

**Rejected.** Delaying writers until the last part: nothing marks it. Reading the whole call into memory at its first part: up to 2 GiB for each thread.

**Cost.** Asynchronous reads of 1 MiB that follow each other are served in turn. A read beside its own mount's large writes takes the inode's lock once. Neither was measured. An unchanged file needs no read of `/proc`.

**Tests.** `TestLargeReadsHaveOneVersion`, `TestReadPartAfterAChange` and `large_read_is_torn.py`.

## A read of many short segments was torn before Linux 6.13 (fixed)

Those kernels split a call at 256 segments. Refusing to mount on them was rejected: it would exclude Debian 13 and Rocky Linux 9 for a case that `/proc` can decide.

**Fix.** Under that limit, each READ from 256 bytes on leaves a snapshot. After such a short part, an unknown call counts as a new one, so no read fails that succeeded before.

**Cost.** Only under that limit, and below the noise: the median `pread` of 4 KiB took 39, 36 and 43 µs before, and 45, 35 and 39 µs after, in alternating runs on three loaded cores.

**Test.** `segmented_read_is_torn.py` shows its mounts a fixed limit of 256. It found two versions in one read before the fix, and one after.

## What remains

| Case | State |
|---|---|
| A large read of two threads outside the PID namespace, through one descriptor and of one range | Their requests have thread 0 and one lock owner, so nothing tells whose part is next. |
| An asynchronous or untraceable read of over 256 short segments, under the default limit of pages | Not built. Each read from 256 bytes on could be such a part, so ordinary sequential reads would get `EINTR`. |
| `stat` and mappings on the writer's own mount see the first parts of a large write, as on ext4 | Not built. The write may be waiting for that page fault. |
| Zeros past the end | No sound fix: `filemap_splice_read` takes the page and then the size under no lock, and the kernel does not tell who holds a page ([kernel-cache.md](../kernel-cache.md)). Debian's 6.12.124 makes direct reads for a direct handle, which ends it without `--cached-reads`. Linux 7.3.0 does not: `sendfile` returned cached bytes while the mount was stopped. No script provokes it. |
| The marker from a stalled `SEEK_END` | Not fixed. The thread reads the size after the last reply, and without the marker `sendfile` would find a false end once the lease is over. `stalled_seek_returns_marker.py` shows it. Zeros after a stalled append were [345](345-stalled-call-stores-old-size.md). |
| The old end of file during an append | Fixed later: [own-size-changes.md](../own-size-changes.md). |
| Old attributes for an instant | Not fixed. `fuse_change_attributes_common` marks the attributes valid before it stores them. For a directory, having the kernel ignore each reply until the old timeout has ended would cover all but SETATTR; that was not built. Three threads made 62 million `fstat` calls during 5,230 changes on 4 busy cores, and got no old link count. |
| A hypervisor's pause | [lease-clock.md](../lease-clock.md) argues that no system with read leases avoids it. No experiment ran: it needs control of the hypervisor. |
