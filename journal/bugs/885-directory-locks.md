# Bug 885, open: two mounts both get an exclusive lock on a directory

**Found by** an independent tester (a model), from the manual: `finds/clients/directory_lock_is_granted_on_two_mounts`.

**Cause, and why no fix exists.** `fuse_dir_operations` in `fs/fuse/dir.c` has no `.flock` and no `.lock`, so the kernel grants these locks from its own table.
On Linux 7.3.0, a minimal server that had negotiated `FUSE_POSIX_LOCKS` and `FUSE_FLOCK_LOCKS` got no request for `flock(LOCK_EX)` or `lockf(LOCK_SH)` on a directory, with the types `fuse` and `fuseblk`.
The requests of a program that locks a directory therefore equal those of one that only opens it. A mount could prevent the second lock only by refusing the second `opendir`.

Polling `/proc/locks` finds a lock only after it was granted. The fix is those two fields in the kernel.
