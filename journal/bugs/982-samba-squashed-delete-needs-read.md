# 982: with root squash, SMB could not delete an unreadable file

**Found** by an independent tester, a model: `test/bugs/finds/clients/samba_squashed_delete_needs_read.py`, which is its only test. It was a regression of [884](884-samba-share-modes.md).

**Cause.** The module opens the file for reading to send its share mode, as root if the user may not. Root squash refuses that too.

**Fix.** After `EACCES` of that open, the handle has only smbd's own share mode, as before 884.

**What remains.** Other servers' share modes do not deny such a deletion or rename. That needs an ioctl on the parent directory, with locks that no handle of the file carries.
