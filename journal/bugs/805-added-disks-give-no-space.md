# 805: added disks gave no space

**Found** by an independent tester, a model: `test/bugs/finds/storage/added_disks_give_no_space.py`. `ENOSPC` came with 189 of 291 MiB free.

**Cause.** The node subtracted all its replicas, also those in the old directory, from the capacity of the new disks.

**Fix.** That limit applies only to `--capacity-mib`. A discard ignores the replicas in the old directory, which make no space on the new disks.

**Tests.** `TestAddedDiskGivesItsWholeSpace`.

**Cost.** None.
