# 862: a user's seal and unseal removed root's quotas

- **Found by** an independent tester, a model.
- **Symptom:** a tree had no quota after its owner had sealed and unsealed it.
- **Cause:** a manifest has no quotas. Keeping them would need a user's unseal to set one.
- **Fix:** only root may seal in place a tree that has a quota. The mount checks that.
- **Test:** `TestRootIsUnprivilegedUnderRootSquash`.
- **Cost:** such a user takes a snapshot instead.
