# Bug 716: an SMB rename of an open file moved another site's new file

**Found by** the independent tester of the connectors (a model), with no fault and no race.

**Cause.** SMB renames a handle, but `smbd` renames the path that it stored at the open. Its deletion compares the inode first, but a round trip lies between that and `unlinkat`.

**Fix.** The module of [bug 715](715-samba-rename.md) names the open file's inode with an `ioctl` on the directory. The mount then makes that inode a condition of the rename or removal, which the owner checks.

**Rejected.** A `stat` before the call leaves the same round trip open. An exchange that is undone if it moved the wrong file would be visible.

**Cost.** One `open` and two `ioctl` calls per rename and deletion.

**Tests.** `TestRequiredChildProtectsAReusedName`; `clients/samba_renames_other_file`.
