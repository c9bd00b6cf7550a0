# 835: a scheduled snapshot admitted users whom the tree excluded

- **Found by** an independent tester, a model.
- **Symptom:** any user read a file that was saved after `chmod 700` of an ancestor. A revoked user kept reading earlier snapshots.
- **Cause:** the guard was computed before the wait for a slot, and never changed.
- **Fix:** the paths are read again after the capture, and each step restricts the earlier snapshots ([partial-snapshots.md](../partial-snapshots.md)).
- **Test:** `TestSnapshotsFollowTheRestrictionOfAnAncestor`, `TestGuardedSnapshotAdmitsNobodyThatItsSourceDenies`, `TestScheduledSnapshotsListOmissionsAndFollowAChmod`.
- **Cost:** one more reading of both paths for each snapshot, and one log entry for each snapshot that is restricted, which needs format 5.
