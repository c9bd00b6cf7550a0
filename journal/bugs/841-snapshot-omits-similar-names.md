# 841: snapshots omitted names silently

- **Found by** an independent tester, a model.
- **Symptom:** a user's directory `.roamfs-restore-2027` and a snapshot renamed to `NAME-approved` were missing.
- **Cause:** both were selected by their names alone.
- **Fix:** a staging directory must have its mark, and a scheduled snapshot its first name. The name still suffices for one that cannot be read.
- **Test:** `TestScheduledSnapshotsListOmissionsAndFollowAChmod`.
- **Cost:** none.
