# Bug 517: the documented restore leaves wrong files

**Found by** the independent tester of operations (a model), in the `tar` command that had fixed [bug 508](508-restore-overwrites-survivors.md).

| How it showed | Cause |
|---|---|
| Repeated after Ctrl-C, it succeeded and left 1.5 of 96 MiB, in directories of root. | tar writes in place, and `--skip-old-files` takes its remains for survivors. |
| A lost hard link got a survivor's new content, and a write to it overwrote the survivor. | tar links to whatever has the first name now. |
| A lost private top directory came back as root's, with mode 0755. | `mkdir -p` made it, and tar skipped it. |

**Fix.** `roamfs restore` clones the snapshot into a private directory with `seal --as` and `unseal`, and renames each missing name into place with `RENAME_NOREPLACE`.
A name thus appears whole or not at all. It descends by descriptor and follows no symbolic link, since root runs it in directories that users can write.

The tester of this fix (a model) found that it failed for an owner who is not root on a read-only directory, and left its staging tree. It now makes such a directory writable for its rename,
and those that stay in the staging tree for good (`operator/restore_fails_on_read_only_directory`).

I looked for standard tools first, and did not run them: `rsync --ignore-existing` still sets the attributes of surviving directories, and a loop of `find` and `mv -n` follows links in the target.

**Cost.** `unseal` handles the whole snapshot, and fetches what its site lacks, also of files that have survived. Not measured.

**Tests.** `TestRestoreAddsOnlyMissingNames`, and the scripts of this bug, three of which run the lines of docs/backup.md.
