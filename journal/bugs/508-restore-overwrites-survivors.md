# Bug 508: the documented restore overwrites survivors

**Found by** the independent tester of the operator's tools (a model).

**How it showed, and cause.** docs/backup.md restored lost files with `cp -a SNAPSHOT/. DIRECTORY`, which reverted each surviving file to the snapshot.

**Fix.** The document used `tar --skip-old-files`, until [bug 517](517-tar-restore.md) replaced that by `roamfs restore`. I tried `cp -an` first (coreutils 9.1): it keeps the files, but resets the mode and the extended attributes of each surviving directory,
so a directory that was closed since the snapshot is open again. GNU tar 1.34 left both alone.

**Test.** `test/bugs/operator/documented_restore_overwrites_survivors.py` runs the lines of the document.
