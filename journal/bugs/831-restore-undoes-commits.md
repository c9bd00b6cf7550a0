# 831: a restore brought back an old journal

- **Found by** an independent tester, a model.
- **Symptom:** after the restore of a shot, 10 of 1,010 rows of an SQLite database in it remained.
- **Cause:** `restore` added each missing name, also one that was removed on purpose.
- **Fix:** it refuses to leave files of two times in a directory ([restore-conflicts.md](../restore-conflicts.md)). The same check refuses to put the files of a
  private directory into a more open one of that name, which is this command's case of bug 820.
- **Test:** `TestRestoreRefusesConflictingTargets`.
- **Cost:** two `stat` calls for each existing name. Scripts that merge into a changed tree need `--force`.
