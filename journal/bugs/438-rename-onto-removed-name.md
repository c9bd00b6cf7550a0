# Bug 438: a rename onto itself gave `EPERM` beside a remote removal (partly fixed)

**Found by** seed 228 of `TestPathCallsMatchALocalDisk`, in one of two runs (Linux 7.3.0-fc-v892). A local disk gives success or `ENOENT`.

**Cause.** The kernel looks the name up twice, as source and as target, and its lock of the directory does not exclude another mount. After a removal in between it has a source and no target.
It then checks the permission to remove the source, and fails without a request. The call has no effect with either error.

**Evidence.** `history/rename_onto_removed_name_gives_eperm` gets `EPERM` also with `--no-replace`, where any target would give `EEXIST` first. So the first guess, two inodes as in [429](429-rename-onto-itself.md), is not needed to explain it.
With a local removal it passes.

**Fix.** The kernel revalidates the removed name, and then looks it up anew. In a sticky directory, that second request gives `ESTALE` if the thread is in a rename with two equal paths. The kernel repeats the call, which gives `ENOENT`.
It was a wrong guess that this needs the caller's paths at each lookup of a missing name: only the lookup after a removal reads them. Before, 240 of 400 calls gave `EPERM`, and afterwards none of 800.

**What remains.** The kernel repeats a call once, so a second `ESTALE` would reach the caller, and any other rename may need that repetition ([408](408-kernel-and-mount-disagree.md)).
The mount therefore gives none within 30 s of another that may belong to the same call, or unless it can read two equal paths. The script still fails with `--other-path`. Resolving both paths was not tried.
