# 317: a mapping got `SIGBUS` beside `ftruncate`

**Found by** the independent tester of the fix of bug 303 (a model): 7 of 7 runs, with calls of 6 to 15 s.

**Cause.** After the reply to a truncation, the kernel waits for each READ and ignores all sizes. If the marker is set meanwhile, a short READ cannot replace it, and fails after 2 s. The kernel sends its probe before it takes
the inode's lock, so the hold of bug 303 ended while a truncation waited behind another or behind `fsync`. A page was then dirty, and the truncation's own revocation set the marker after the reply.

**Changes.** A probe waits until the earlier truncations have left the kernel, and its hold lasts through an `fsync`. No new size lookup starts during the hold.
Refusing those lookups also to a READ that an older lookup waits for was a mistake: 4 of 4 runs then failed.

The script still failed in 1 of 4 runs, because a recall waited only 20 ms for the kernel to apply a reply with the true size. It had seemed that the recall could not wait for the inode's lock, since the next truncation can take that first and
wait for the recall. But that one's request proves the same. So the recall serves READ requests under its lease until the mount has had the lock, or a SETATTR, WRITE, FALLOCATE or FSYNC has arrived. Another holder of the lock ends the wait after 1 s, or 2 s
if a READ is waiting. No page is dirty during a truncation any more (bug 303), so that of a contended file always replies with the marker.

**Cost.** A truncation of a file that is open for reading and writing takes the inode's lock once more if another one preceded it by under 2 s. A recall just after a truncation takes it once too.

**Tests.** `TestRecallAtTheEndOfATruncationFailsNoPageFault`, and `ftruncate_gives_mapping_sigbus.py`.

## A first page fault between two truncations

**Found by** a run of all scripts on a loaded machine: one `SIGBUS` on one mount, and a call of 4.6 s (Linux 7.3.0-fc-v892). More CPU load and more truncations did not repeat it.
One of 7 runs did when a `SCHED_FIFO` process kept taking the core of one truncating process.

**Cause**, from a trace. The first guess, the fix of 345, was wrong. Four waits formed a cycle:

1. A truncation waited for the file's first READ, which arrived after its reply and lacked the write lease.
2. A recall waited for that truncation. After 250 ms it lets the READ go without that lease.
3. The probe of a second truncation gave up on the inode's lock just before that, and held the READ.
4. That probe's drop of the pages waited for the recall.

After 2 s the recall set the marker, and after 2 s more the READ failed.

**Fix.** A probe holds no READ for which a recall has waited 250 ms. The recall drops that page afterwards. There is no known cost.

**Tests.** `TestProbeDoesNotHoldAReadThatARecallWaitsFor`. `second_truncation_holds_page_fault.py` forces the order, with another mount's `chmod` as the recall: 3 of 3 runs failed before, and 0 of 5 after.
