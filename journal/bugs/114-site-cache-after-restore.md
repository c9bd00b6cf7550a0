# Bug 114: a node that missed a restore served bytes from its old site cache

**Found by** the independent tester of the storage fixes (a model). A file had another file's bytes.

**Cause.** The restored owner assigned the inode number again, and the saved entry was compared only by data version, size and modification time.

**Fix.** The change time must match too.

**Test.** `TestSavedDataOfAnotherFileWithTheSameInodeNumberDiffers`; `operator/missed_restore_keeps_site_cache`.

[Bug 103](103-missed-restore.md) has the shared design, the rejected options and the cost.
