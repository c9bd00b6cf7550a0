# 980: a lost share mode discarded mapped stores

**Found** by an independent tester, a model: `test/bugs/finds/clients/lost_share_mode_discards_mapped_stores.py`. After a cut had ended an SMB client's share mode,
`msync` by a program on that server's mount gave `EIO`. It was a regression of [884](884-samba-share-modes.md).

**Cause.** The kernel names no process for a write-back, so any lost lock on the file refused it. A share mode counted as such a lock.

**Fix.** A loss that has only share modes refuses no write-back, since smbd maps no file. The SMB handle itself still fails.
The mount marks the dependents of a share mode at the grant, because a rejected unlock has already removed its locks when it finds the loss.

**Test.** `TestLostShareModeFailsStoresOnlyWithAnotherLostLock`. **Cost.** No request.
