# Bug 738: an SMB rename or deletion affected another site's symbolic link

**Found by** the independent tester of the clients (a model). Another site moved an open file and left a link to it, and the SMB client deleted or renamed that link.

**Cause.** The fix of [736](736-samba-symbolic-links.md) accepted any link to the open file.

**Fix.** A handle records the inode of the link by which it was opened, and the module requires that one. This also saves the `fstatat` calls.

**What failed first.** The module compared only base names. The independent tester of the mount's fixes (a model) could then not rename a link while its target was open
under the same name in another directory (`clients/samba_cannot_rename_link_to_open_file`).

**Second fix.** Two handles can have one file and one path, but different entries.

- smbd records a pending deletion for the file and the path, and the last handle to close performs it. That deleted a new link, or the file that had replaced a link.
  A handle now deletes its link at its own close, so a deletion that is left to another handle always requires the file's own inode.
- A rename within a directory passes no handle, and the module's search for it failed if the two disagreed. It now records the handle whose path smbd has just split, so it needs no `lstat`.
  At first smbd's own opens of the parents cleared that record, and a rename between directories required nothing.

**Open.** If an smbd process is killed between the request to delete a link and that handle's close, and the file has replaced its own link, the last handle deletes that file
(`clients/samba_killed_deletion_of_link_takes_file`). smbd calls no module when it records the pending deletion.

**A failed attempt.** The module gave a link's handle its own `name_hash`, the key of that record. That passed the script's first case, but not the second: a rename computes the key again from the path,
also in the table that the processes share, and calls no module afterwards. It was undone. A second pending deletion as a marker was rejected on paper, because setting one cancels the clients' change notifications.

**Tests** (Linux 7.3.0-fc-v892): `clients/samba_deletes_link_that_replaced_file`; `clients/samba_confuses_handles_of_one_name`, of which 5 cases in 10 failed before the second fix. The case with a renamed ancestor passed before.

## The open case is fixed by refusing the access

The module now grants no `DELETE` access through a symbolic link, so smbd never records a pending deletion for one. It checks before the open, so that a refused overwrite truncates nothing, and again afterwards, for a link that is newer than
smbd's lookup and for `MAXIMUM_ALLOWED`. This gives up the fixes of [736](736-samba-symbolic-links.md) and [752](752-samba-second-link-deletion.md), and deletes their 80 lines and two scripts: a loss outweighs a missing function.
smbd also permits a rename to a handle with `FILE_WRITE_ATTRIBUTES`, so the requirement of the link's inode stays for renames.

**Tests:** `clients/samba_refuses_deletion_of_link`; `clients/samba_killed_deletion_of_link_takes_file`, which now opens with `MAXIMUM_ALLOWED`.
