# Bug 438: a rename onto itself gave `EPERM` beside a remote removal (open)

**Found by** seed 228 of `TestPathCallsMatchALocalDisk`, in one of two runs (Linux 7.3.0-fc-v892). A local disk gives success or `ENOENT`.

**Cause.** The kernel looks the name up twice, as source and as target, and its lock of the directory does not exclude another mount. After a removal in between it has a source and no target.
It then checks the permission to remove the source, and fails without a request. The call has no effect with either error.

**Evidence.** `history/rename_onto_removed_name_gives_eperm` gets `EPERM` also with `--no-replace`, where any target would give `EEXIST` first. So the first guess, two inodes as in [429](bug-429-rename-onto-itself.md), is not needed to explain it.
With a local removal it passes.

**No fix was tried.** The second lookup would have to give `ESTALE`. The kernel can take the first from its cache, so the mount would have to read the caller's paths at each lookup of a missing name.
It would also use up the kernel's one repetition, which [408](bug-408-kernel-and-mount-disagree.md) needs. CI does not run seed 228.
