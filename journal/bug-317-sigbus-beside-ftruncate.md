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
