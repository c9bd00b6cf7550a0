# 812: the trash filled the metadata disk

**Found** by an independent tester, a model: `test/bugs/finds/storage/trash_fills_metadata_disk.py`. After 3,600 saves, each save gave `ENOSPC` until the entries expired.

**Cause.** The discard measured only the data disks.

**Fix.** It measures the metadata disk too, selects entries by their rows for it, and compacts the database: [trash-space.md](../trash-space.md#rows).

**Tests.** `TestFullMetadataDiskSelectsRows`, `TestHeavyTrashOfSmallFilesYieldsItsSpace`.

**Cost.** A node that is short of space for rows compacts its database, about once for each 6% of that disk that it discards.
