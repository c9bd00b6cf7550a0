# Bug 715: an SMB rename that must not replace destroyed another site's file

**Found by** the independent tester of the connectors (a model). With no fault, 4 of 8 saved files were lost.

**Cause.** `rename_internals_fsp` of Samba 4.17 checks the target with `stat`, and `vfswrap_renameat` then calls `renameat`. The mount answers the check from its lease, and the rename reaches the owner a round trip later.

**Fix.** The VFS module `packaging/samba/vfs_roamfs.c` passes `RENAME_NOREPLACE` whenever `smbd` has found no target. A failed `stat` invalidates what an earlier one had found.
The module does not see the client's flag, so a rename that may replace also fails if it loses that race.

| Rejected | |
|---|---|
| A fix in the mount alone | Its requests are those of a rename that must replace. |
| A preloaded library | It needs no headers of Samba, but a server without it would be unsafe silently. A share whose module is missing refuses its clients. |
| A patched Samba | Each security update would undo it. |
| A build of the module within Samba's tree | It compiles 1,908 files. The module needs only generated headers, and takes its symbols from `smbd`. |

**Cost.** An administrator builds the module, in about three minutes. It supports only the VFS interface of Samba 4.17.

**Test.** `clients/samba_rename_replaces_saved_file`.
