# 840: a killed restore left a directory that `rm` could not delete

- **Found by** an independent tester, a model.
- **Symptom:** `rm -rf .roamfs-restore-*` gave `EROFS`.
- **Cause:** the staging directory has a sealed tree until the unseal ends.
- **Fix:** the mount removes that tree if the unseal is interrupted. For a crash of the mount, the command holds a lock in its staging directory, and
  a later restore of that user removes the sealed trees of unlocked ones. It does not delete an unsealed tree: a command that has only lost its lock would restore a part of it.
- **Test:** `TestRestoreRefusesConflictingTargets`.
- **Cost:** one file and one lock for each restore.
