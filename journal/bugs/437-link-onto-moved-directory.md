# Bug 437: `symlink` and `link` onto a moved directory gave `ESTALE` instead of `EEXIST`

**Found by** `TestPathCallsMatchALocalDisk`, in 7 of 600 seeds. CI's 60 seeds had no such call.

**Cause.** The lookup of the new name holds the lock that the move of the dentry needs ([410](410-moved-directory.md)), and got `ESTALE`. The kernel does not repeat that lookup.

**Fix.** These calls, `mknod` and `bind` get a placeholder, as `mkdir` does. An untraceable caller still gets `ESTALE`.

**Test** (Linux 7.3.0-fc-v892): that test now always runs the seeds 305 and 403.
