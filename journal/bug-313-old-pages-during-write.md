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

## What remains

| Case | State |
|---|---|
| A read above 1 MiB has bytes from before and after a write (`large_read_is_torn.py`) | No fix for all callers. `fuse_direct_read_iter` takes no lock, and its requests are those of consecutive reads of 1 MiB. Those must see a write that has returned between them, and the parts of one call must not. Nothing marks the last part, so a writer that waited for it could wait for good. `/proc` would tell for traceable callers; that was not built. |
| A read on the writer's own mount sees the first parts of a large write, as on ext4 | Not tried. It could wait for the inode's lock too. |
| Zeros past the end | Not tried again. In the current `fs/fuse/file.c`, `fuse_splice_read` makes direct reads for a direct handle, which leaves older kernels and `--cached-reads`. No script provokes it. |
| The old end of file during an append, and old attributes for an instant | Not tried. docs/posix.md has the step of the kernel behind each. No script provokes them. |
| A hypervisor's pause | [lease-clock.md](lease-clock.md) argues that no system with read leases avoids it. No experiment ran: it needs control of the hypervisor. |
