# 311: a paused or killed mount serves stale pages (partly fixed)

**Found by** the independent tester of known bugs (a model).

**Only the mount paused.** `invalidate_inode_pages2_range` waits for the write-back of each dirty page, which only the mount answered. `sendfile` served such a page meanwhile, and the watchdog's 2,048 threads did not reach all others.

**Fix.** While it drops the pages of a file that can have stores, the watchdog reads the device (`fusedev/relay.go`). It appends each request to a queue in shared memory, and answers the write-backs. The device has one queue, so it cannot leave the others there.
The mount takes that queue before it serves any later request, and before a drop returns, so a later `fsync` or page read finds the stores. It answers the other requests itself, on the watchdog's descriptor.

| Rejected | |
|---|---|
| The watchdog kills the mount | It passes the script, as the tester showed. But each pause of 3 s with one dirty page would lose the unsaved writes of all applications, even if nobody else uses the file. |
| The watchdog fails the write-backs | It discards stores that survive a pause. |
| The watchdog puts the other requests back | `FUSE_NOTIFY_RESEND` also repeats those that the mount is executing. |

**What remains.**

- Mount and watchdog both stopped or killed: `frozen_mount_and_watchdog_serve_stale_pages.py`. `filemap_map_pages` and `filemap_splice_read` use a cached page without a call into FUSE, a page has no timeout, and `fuse_abort_conn` drops none.
  Only a notification does, which needs a running process with the device. The owner could instead let a lease that covers pages never expire. One dead workstation would then block the writers of each file that it had open, and a cut those of the other side, for good.
- A write-back or READ that the mount has received, and not answered, before its pause. Only its own descriptor accepts the reply, and the watchdog cannot know what the mount has done with it. `sendfile` can serve that page, and the size stays if it is the last one.

**Cost.** A request that the watchdog has read cannot be interrupted until the mount resumes. Each request of the mount reads two words of shared memory. Not measured.

**Tests.** `TestWatchdogDropsDirtyPagesOfAPausedMountAndKeepsTheirStores`, and `paused_mount_serves_stale_dirty_pages.py`.
