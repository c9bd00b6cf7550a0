# Bug 738: an SMB rename or deletion affected another site's symbolic link

**Found by** the independent tester of the clients (a model). Another site moved an open file and left a link to it, and the SMB client deleted or renamed that link.

**Cause.** The fix of [736](bug-736-samba-symbolic-links.md) accepted any link to the open file.

**Fix.** A handle records the inode of the link by which it was opened, and the module requires that one. This also saves the `fstatat` calls.

**What failed first.** The module compared only base names. The independent tester of the mount's fixes (a model) could then not rename a link while its target was open
under the same name in another directory (`clients/samba_cannot_rename_link_to_open_file`).

**Limits**, from smbd's source. A rename within a directory passes no handle, so it fails if the client has the file open under that name both directly and through a link.
smbd records a pending deletion for a file and a path, and the last handle to close performs it. If that one was opened through the new link, the link is deleted.

**Test** (Linux 7.3.0-fc-v892): `clients/samba_deletes_link_that_replaced_file`.
