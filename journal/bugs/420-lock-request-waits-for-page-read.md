# Bug 420: a non-blocking lock was refused without a fault

**Found by** the independent tester of the permission fixes (a model). It gave `EHOSTUNREACH` while the live holder read the file through a mapping over a slow link.

**Cause.** The [fix of 412](412-lock-outlives-process.md) made the holder wait for all page reads of the file, and the owner refused the request after 4 s.

**Fix.** The holder waits only for the reads of handles that have set a lock and had a FLUSH since. The owner waits for the answer or the fence, with no timeout of its own.

**Cost.** A request still waits for those reads in progress if a duplicate of the descriptor was closed, since FLUSH does not say whether it is the last one.

**Tests:** `TestWaitForClosesIgnoresTheReadsOfAnOpenHandle`; `known/lock_request_waits_for_page_read`.

`TestWaitForClosesCoversAWithheldRelease` then failed once under load, with no RELEASE. 96 runs on 3 busy cores, 6 beside a loop of `fork` and one with expired leases did not repeat that.
The probable cause is a child process of a parallel test, which shares the descriptor until `exec`. The test now runs alone.
