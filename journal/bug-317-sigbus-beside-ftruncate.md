# 317: a mapping got `SIGBUS` beside `ftruncate` (partly fixed)

**Found by** the independent tester of the fix of bug 303 (a model): 7 of 7 runs, with calls of 6 to 15 s.

**Cause.** After the reply to a truncation, the kernel waits for each READ and ignores all sizes. If the marker is set meanwhile, a short READ cannot replace it, and fails after 2 s. The kernel sends its probe before it takes
the inode's lock, so the hold of bug 303 ended while a truncation waited behind another or behind `fsync`. A page was then dirty, and the truncation's own revocation set the marker after the reply.

**Changes.** A probe waits until the earlier truncations have left the kernel, and its hold lasts through an `fsync`. A truncation that may meet a dirty page starts no revocation. No new size lookup starts during the hold.
Refusing those lookups also to a READ that an older lookup waits for was a mistake: 4 of 4 runs then failed.

**What remains.** A recall can still set the marker after a reply with the true size. `ftruncate_gives_mapping_sigbus.py` failed in 1 of 4 runs, with one `SIGBUS` beside a remote writer, and calls took up to 4.4 s.
The recall cannot wait for the kernel to finish, because the next truncation can take the lock first and wait for that recall.

**Cost.** A truncation of a file that is open for reading and writing takes the inode's lock once more if another one preceded it by under 2 s. **Test:** only that script.
