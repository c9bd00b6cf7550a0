# Bug 736: SMB clients could not rename or delete a symbolic link

**Found by** the independent tester of the client fixes (a model). `rename`, `del` and `rmdir` gave `OBJECT_NAME_NOT_FOUND`.

**Cause.** The module requires the name to have the inode that smbd has open. smbd follows symbolic links, so that is the target's.

**Fix.** If the name is a link to that inode, the module requires the link's own inode. That costs an `fstatat` per rename or deletion. A link that another site has replaced by one to the same file counts as the same.

**Test** (Linux 7.3): `clients/samba_cannot_rename_or_delete_symlink`.

**Reverted** with its script: the module now [refuses `DELETE` access through a link](738-samba-link-under-old-name.md).
