# 832: one snapshot that did not fit ended a policy's copies

- **Found by** an independent tester, a model.
- **Symptom:** no later snapshot got a copy, and the copy site stayed full.
- **Cause:** the schedule always worked on the oldest pending copy, which nothing could end.
- **Fix:** it checks the space first, cancels a copy that fills the site or lacks more than a later snapshot would, and passes one whose source is down ([partial-snapshots.md](../partial-snapshots.md)).
- **Test:** `TestScheduleCancelsACopyThatDoesNotFit`.
- **Cost:** one request for each copy. A cancelled copy's snapshot gets new inode numbers. It needs format 5.
