# Bug 438: a rename onto itself gave `EPERM` beside a remote removal (open)

**Found by** seed 228 of `TestPathCallsMatchALocalDisk`, in one of two runs (Linux 7.3.0-fc-v892). A local disk gives success or `ENOENT`.

**Cause.** Not traced. The kernel probably resolves the two names to different inodes, and then applies the sticky rule, as in [429](bug-429-rename-onto-itself.md).

**No fix was tried**, and there is no script. CI does not run that seed.
