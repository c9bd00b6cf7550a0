# 803: an empty mount point became a disk

**Found** by an independent tester, a model: `empty_mount_point_becomes_disk.py` in `test/bugs/finds/storage`. `all_nodes_start_without_disks.py` shows the loss: three nodes
confirm a save on their mount points, and the disks then hide it.

**Cause.** The check recognised only the root file system, and used the disk's row, which follows the disk to another path. The unit waited only for `/var/lib/roamfs`.

**Fix.** The index has a row per path with the *mount depth* of its last disk: the number of levels below the root of its file system. An empty directory with a greater depth is refused.
Device numbers cannot serve, since they change with a reboot. For a path without a row, as at the first start or without an index, an unmounted target of `/etc/fstab` or of a mount unit in `/etc/systemd/system` is refused.
The unit waits while systemd has a job for the mount of a `--data`. `RequiresMountsFor` cannot take the paths from the environment, and would stop the node for one dead disk.

**Tests.** `TestEmptyMountPointIsNoDisk`, `TestUnmountedTargetOfFstabIsNoDisk` and `TestUnmountedTargetOfAMountUnitIsNoDisk`. The unit's script was run only against a mock of `systemctl`.

**Limit.** A path that none of these knows cannot be told from a plain directory, which is a valid `--data`.
