# 821: the restore of a partly discarded tree succeeded

**Found** by an independent tester, a model: `test/bugs/finds/admin/trash_restore_succeeds_with_partial_tree.py`. It restored 18 of 20 files, and exited with 0.

**Cause.** A discarded entry left no trace.

**Fix.** Tombstones, and a count of removals in the directory: [trash-restore.md](../trash-restore.md#knowing-that-a-tree-is-partial).

**Tests.** `TestRestoreNamesWhatWasDiscarded`, `TestRestoreOfPartlyExpiredTreeFails`.

**Cost.** Two small rows per discarded last version, until its expiry, and about 25 bytes in a directory after a removal.
