# Bug 727: an SMB hard link named another file

**Found by** the independent tester of the connectors (a model), with no fault and no race.

**Cause.** As in [bug 716](716-samba-rename-of-other-file.md), `smbd` uses the path that it stored at the open.

**Fix.** The module links the descriptor, through `/proc/self/fd`.

**Cost.** None.

**Test.** `clients/samba_links_other_file`. On Linux 7.3.0, the previous module fails it with the other file's content.
