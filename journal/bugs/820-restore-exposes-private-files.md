# 820: a restore put private files into an open directory

**Found** by an independent tester, a model: `test/bugs/finds/admin/trash_restore_merges_private_directory.py`. With `--since`, root merged a directory of mode 0700 into a later one of another user.

**Cause.** The merge checked only the caller's rights.

**Fix.** The restore compares the directories' permissions, and names what it leaves out: [trash-restore.md](../trash-restore.md#directories-with-other-permissions).

**Tests.** `TestTrash/merging` has 12 variants.

**Cost.** Such names need `--as`.
