# 839: with root squash, a user could not restore their own file

- **Found by** an independent tester, a model.
- **Symptom:** `operation not permitted`, if another user owned the file's directory.
- **Cause:** the staged clone of that directory got its owner, which such a mount may not create.
- **Fix:** the staged directories above the restored names, which are discarded, belong to the caller.
- **Test:** `TestRootIsUnprivilegedUnderRootSquash`.
- **Cost:** none.
