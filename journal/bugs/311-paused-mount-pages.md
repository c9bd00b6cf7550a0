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

**Requests that the mount had received.** A write-back that it had not answered kept its page: `sendfile` served old bytes in 10 of 48 files (`paused_mount_keeps_pages_under_write_back.py`, Linux 7.3.0-fc-v793), and in none after this fix.
A reply to a READ that it had computed was written after the pause. A pause takes effect when `read` returns, so the mount cannot publish a request in time. It now reads with `readv`, and the kernel puts the first 80 bytes into shared memory (`fusedev/receipts.go`).

- The watchdog has the mount's descriptors of the device, and answers each write-back that it finds there. It first queues a reference to it, so that the mount applies its stores in order with the relayed ones.
- The reply to a READ of pages takes its unique ID from that memory. The watchdog changes the ID, the kernel rejects the reply, and the mount handles the request again.
- A READ of the last page blocked the drop that precedes the marker, so `sendfile` found the old end of file (`paused_mount_keeps_size_during_read.py`). The watchdog now finds that READ among those that it has relayed or cancelled.
  A reply to an interrupt of it, which fails for an ended request, shows that the page is still locked and empty. The history check now excuses only reads that reach the end of the file.

**A pending `SEEK_END`.** The watchdog used to leave the size while the mount was paused before such a reply, whose caller would have read the marker. It now cancels that reply like the one to a READ,
and the mount handles the request again, after it has lowered the size. The flag that postponed the raise is gone. A caller whose reply was already written has the same 100 ms as before to read the size.
Without the cancellation, `TestWatchdogCancelsTheReplyToASeekAndRaisesTheSize` gets the marker from `SEEK_END`; with the former code, the size is never raised.

**One cgroup for both.** A service manager freezes and kills a cgroup with all below it, so the watchdog moves to a sibling of the mount's. It stays within the limits of their parent, and does nothing in the topmost cgroup, as in a container.
Before, `cgroup.freeze` and `cgroup.kill` left the page mapped for the 30 s of `TestWatchdogOutlastsTheCgroupOfItsMount`; now that passes in 0.9 and 0.2 s. Version 1 hierarchies are left alone.
The watchdog also gets `oom_score_adj` -1000. That is untested: the test machine has no `CAP_SYS_RESOURCE`, so its test is skipped there.

**What remains.**

- Mount and watchdog both stopped or killed: `frozen_mount_and_watchdog_serve_stale_pages.py`. No fix exists that keeps files writable after a machine's crash:
  - In Linux 6.12.124, `filemap_map_pages` uses a cached page without a call into FUSE, a page has no timeout, and `fuse_abort_conn` drops none. `kernel_limits_of_mappings.py` shows that on 7.3.0-fc-v793 with a minimal server:
    with attribute timeouts of 0 and `AUTO_INVAL_DATA`, a new page fault gets the cached byte after `SIGSTOP` and after `SIGKILL`.
  - Only a notification or another process's call drops a page. A timed write by io_uring is no way out, since its workers stop in `get_signal` with their process. A third process can be stopped like the second.
  - So the other mounts would have to wait for this one, which they cannot tell from a crashed or cut-off machine. Each library that a dead workstation had mapped would stay unwritable for good.
- The watchdog leaves the size while a separate READ follows the last page, whose thread may hold padding. `sendfile` can then find the old end of file.
  That follows from the code, and has no script.

**Cost.** A request that the watchdog has read cannot be interrupted until the mount resumes. Each request of the mount reads two words of shared memory, and has the kernel pin one more page. In three alternating runs on a loaded machine, `BenchmarkSequentialRequests` took 29.8 to 35.4 µs instead of 26.3 to 34.6.

**Tests.** `TestWatchdogRaisesTheSizeWhileTheLastPageIsBeingRead`, `TestWatchdogAnswersAWriteBackThatThePausedMountHasReceived`, `TestWatchdogCancelsTheReplyThatThePausedMountHasComputed`, `TestWatchdogDropsDirtyPagesOfAPausedMountAndKeepsTheirStores`, and `paused_mount_serves_stale_dirty_pages.py`.
