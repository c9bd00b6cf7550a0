# 303: `ftruncate` with a dirty mapping deadlocked

**Found by** the independent tester of the mount (a model). The call never returned, and SIGKILL did not end it.

**Cause.** `fuse_do_setattr` suspends the file's write-back until the reply. Before it replied, the mount dropped the pages of a contended file, which waits for the write-back of a dirty one.
Any recall during the request blocked in the same way, and left the later pages stale.

**Fix.** `do_truncate` asks for the length of `security.capability` before write-back is suspended. The mount writes the pages back and drops them at that request, and fills none until the reply to the SETATTR,
so no page is dirty in between. An application can send the same request, so the hold ends after 250 ms if no SETATTR follows.

Bug 317 has the cases in which that hold ended too early. It lasts through an `fsync` or a write that has the inode's lock, but no bound holds for every stall, and an unbounded hold deadlocks with a write from a mapping of the same file.
So the SETATTR itself drops the pages again, with all READ requests held. That ends at once if none is dirty. Otherwise the truncation fails with `EINTR` after 1 s, or 250 ms if a recall is waiting, before it has changed anything.
Before that check, a truncation that outlasted the lease left the dirty page readable by `sendfile`, with bytes that another mount had overwritten. The reviewer's version had no hold, and showed stalls of 6.5 s whenever a second process stored.

The independent tester of the clients (a model) found that `ftruncate` of i386 has the number of `fchown`, and so got no hold. A call whose stack pointer and program counter have 32 bits now counts as unknown.

**Cost.** Each truncation of a file that is open for reading and writing drops its pages, which the kernel did already if the size changed. Page faults of that file wait for the truncation.

**Tests.** `TestTruncationOfAContendedFileWithADirtyPageReturns`, `TestRecallDoesNotWaitForATruncationOfAFileWithADirtyPage`, `TestTruncationThatMeetsADirtyPageLeavesNoStalePage`.
