# 962: going back to format 4's program during an import deleted replicas

**Found** by an independent tester, a model, in the fix of 801: `test/bugs/finds/storage/rollback_during_import_deletes_replicas.py`. It lost 200 of 200 files. No release has it.

**Cause.** Only a new row marked a partly imported segment. The earlier program ignores that row, and deleted the file once its imported replicas were freed.

**Fix.** The row counts as one replica in the segment's live count, which both programs respect. Keeping the segment open instead was rejected: the earlier program deallocates all that follows its first hole.

**Test.** `TestImportReportsDamagedDataAndKeepsUnparsedBytes`.

**Limit.** The earlier program keeps the rest of that segment, but does not read it. The import resumes after the next upgrade.
