# 863: scheduled snapshots used up a quota

- **Found by** an independent tester, a model.
- **Symptom:** two snapshots of an unchanged shot failed the saves of its show.
- **Cause:** each counted at its full size.
- **Fix:** one that has its first name counts nothing if root has set the policy. A user's counts what it has replaced, so that a policy with a long `--keep` is no way around a quota. A user who deletes that snapshot and keeps the previous one still evades it.
- **Test:** `TestScheduledSnapshotCountsOnlyWhatItRetains`.
- **Cost:** one pass over the previous snapshot's index, in memory.
- **Open:** the staging directory of `restore --overwrite` still counts beside the files that it replaces. Not counting it would let any user mark a directory as free.
  Restoring in batches would bound it, and must keep the hard links between batches.
