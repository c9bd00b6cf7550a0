# 836: a restore failed after five minutes

- **Found by** an independent tester, a model.
- **Symptom:** `the seal gave up after 5m0s`, for 840 MiB over 20 Mbit/s.
- **Cause:** the staged snapshot of a restore had the deadline that bounds a freeze, although it freezes nothing.
- **Fix:** no snapshot of a command has a deadline. The only loop that could last, the capture of a busy tree, ends after 44 pauses.
  A restore first asks its site whether the bytes that it lacks fit.
- **Tests:** `TestOnlySealsThatFreezeHaveADefaultTimeout`, `TestRestoreChecksTheSpaceFirst`.
- **Cost:** one request for a restore with bytes at another site, and one more for each 512 extents if their sum does not fit.
