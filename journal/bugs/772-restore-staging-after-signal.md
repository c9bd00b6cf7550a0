# Bug 772: `restore` left its staging directory after SIGHUP or SIGPIPE

**Found by** the independent tester of the operator's tools (a model), as a lead. After a lost terminal or `restore | head`, `.roamfs-restore-*` remained, and the next snapshot would contain it.

**Cause.** The command handled only SIGINT and SIGTERM.

**Fix.** SIGHUP cancels it too, unless `nohup` has that signal ignored. Without a reader of its output it finishes the restore. That has no cost.

**Unchanged.** The staged tree needs space for the whole snapshot, which docs/sealing.md now says. Staging only the missing names would need an `unseal` of a part of a tree, and was not tried.

**Test** (Linux 7.3.0-fc-v892): `operator/restore_leaves_staging_directory`, in which 3 checks of 5 failed before.
