# Bug 427: a mount that had left its mount point gave SIGBUS and a wrong parent

**Found by** the independent tester of the clients (a model). After `mount --bind` and `umount` of the first path, or a rename of its parent, a mapping of a file that another mount had rewritten got `SIGBUS`.
After `umount -l`, a moved working directory kept its old `..`.

**Cause.** The mount makes its own lookups through the path at which it was started. Only those for file sizes used the clone of [bug 314](314-calls-fail-without-cause.md).

**Fix.** Each such call checks the device of that path, and otherwise takes any mount of the root from the `mountinfo` of a visible namespace. Moves of directories use the clone too, and give `ESTALE` if no root is left.

**What remains.** If only bind mounts of subdirectories are left, the calls fail as in bug 314.

**Cost.** An `open` and a `statx` per own call, and a scan of `/proc` on a moved mount without a clone. Not measured.

**Tests** (Linux 7.3): `TestMovedMountFollowsRemoteChanges`, `TestOldParentIsNeverUsedAfterALazyUnmount`; `clients/moved_mount_gives_sigbus`, `clients/lazy_unmount_keeps_old_parent`.
