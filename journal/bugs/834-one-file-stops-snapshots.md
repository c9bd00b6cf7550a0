# 834: one unreadable or unreachable part stopped a tree's snapshots

- **Found by** an independent tester, a model.
- **Symptom:** no snapshot was taken while one file was private or at a cut-off site, or the snapshot directory was unreachable.
- **Cause:** any failure of a read ended the attempt.
- **Fix:** the snapshot omits and lists that part, and is not complete ([partial-snapshots.md](../partial-snapshots.md)). Without its directory, it is published in the tree, and moved afterwards.
- **Test:** `TestScheduleOutlastsTheOutageOfAPartOfItsTree`, `TestScheduledSnapshotsListOmissionsAndFollowAChmod`.
- **Cost:** one listing of the tree's top directory when a schedule starts. It needs format 5.
