# Bug 412: an `fcntl` lock outlived its process

**Found by** the independent tester of the mount (a model). A read lock that was taken through a read-only descriptor lasted as long as a child kept that descriptor.

**Cause.** Read-only handles had `FOPEN_NOFLUSH` unless the file had been locked before. FLUSH is the only request that names the closing process.

**Fix.** The optimization is gone, except in sealed trees, which record no locks. Checking whether the holder's process lives would have missed a close without an exit.

**Cost.** One more request per close. [kernel-cache.md](../kernel-cache.md) measured this variant: 2.16 requests per operation of its `hot` load instead of 1.46, and
57,400 and 41,400 operations a second instead of 68,900 and 74,700.

## False conflicts just after a close

Only RELEASE ends a `flock` or open file description lock, and `close` does not wait for it. The file's owner therefore asks the holder before it reports a conflict. That had gaps.

| Gap | Fix |
|---|---|
| The kernel withholds RELEASE while a page of the handle is being read. | The holder waits for the page reads in progress of each handle that has set a lock and had a FLUSH (`fusefs/closes.go`). |
| It queues RELEASE behind 256 asynchronous requests. | If there may be such a backlog, the holder opens and closes an internal directory, and waits for that RELEASEDIR, which takes the same queue. |
| A conflict within one mount asked nobody. | The mount waits for its own closes, and repeats a release that had failed. |
| After 1.5 s of silence, the lock counted as held. | The request waits for the answer or the fence. |

The wait was part of the lock mutation, during which a mount holds the file's lock mutex. A RELEASE needs that mutex, so two mounts could wait for each other until the timeout. Without a timeout that
would be a deadlock. A request that has met a conflict now waits in a separate query, as `F_GETLK` does, and then tries once more.

**A regression** was [bug 420](420-lock-request-waits-for-page-read.md).

**Rejected.** A higher `max_background` only moves the limit, and the kernel caps it for other users than root.

**Cost.** A failing non-blocking request takes two round trips to the owner instead of one. Against a dead holder it takes about 3 s and succeeds, where it failed after 1.5 s. Not measured otherwise.

**Tests:** `TestCloseOfReadOnlyDescriptorEndsRecordLocks`, `TestReadOnlyHandleSendsFlush`, which required the opposite before, `TestWaitForClosesCoversAWithheldRelease`, and both `TestClosedDescriptorOf...`.
