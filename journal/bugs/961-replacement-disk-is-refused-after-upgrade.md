# 961: after an upgrade, a replacement disk was refused

**Found** by an independent tester, a model, in the fix of 803: `test/bugs/finds/storage/upgrade_refuses_replacement_disk.py`. No release has it.

**Cause.** A path whose disk had failed before the upgrade got a guessed mount depth of 1. With `--data /disk1/roamfs` the depth is 2, so each new disk looked unmounted.

**Fix.** No depth is guessed. Until a disk has been attached at the path, the rule of format 4 (the root file system is no disk) and `/etc/fstab` decide.
Waiting for the device to change was rejected: it refuses a disk that was replaced while the node was stopped for the upgrade.

**Test.** `TestDiskWithoutRecordedMountDepthIsReplaced`.

**Limit.** If the disk is missing at the first start after the upgrade, a mount point that is neither on the root file system nor in `/etc/fstab` becomes a disk, as in format 4.
