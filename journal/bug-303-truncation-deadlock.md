# 303: `ftruncate` with a dirty mapping deadlocked

**Found by** the independent tester of the mount (a model). The call never returned, and SIGKILL did not end it.

**Cause.** `fuse_do_setattr` suspends the file's write-back until the reply. Before it replied, the mount dropped the pages of a contended file, which waits for the write-back of a dirty one.
Any recall during the request blocked in the same way, and left the later pages stale.

**Fix.** `do_truncate` asks for the length of `security.capability` before write-back is suspended. The mount writes the pages back and drops them at that request, and fills none until the reply to the SETATTR,
so no page is dirty in between. An application can send the same request, so the hold ends after 250 ms if no SETATTR follows.

Bug 317 has the cases in which that hold ended too early. Nothing is lost if a thread stalls for longer and another one stores meanwhile: the SETATTR waits at most 1 s for the drop, and then replies with the true size. A recall in that window waits for the reply,
so pages can be stale if the truncation also outlasts the lease. The reviewer's version had no hold, and showed such stalls of 6.5 s whenever a second process stored.

**Cost.** Each truncation of a file that is open for reading and writing drops its pages, which the kernel did already if the size changed. Page faults of that file wait for the truncation.

**Tests.** `TestTruncationOfAContendedFileWithADirtyPageReturns`, `TestRecallDoesNotWaitForATruncationOfAFileWithADirtyPage`.
