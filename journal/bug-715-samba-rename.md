# Bug 715: an SMB rename that must not replace destroys another site's file (open)

**Found by** the independent tester of the connectors (a model). With no fault, 4 of 8 saved files were lost.

**Cause.** By inference, `smbd` 4.17 checks the target and then calls `renameat` without `RENAME_NOREPLACE`. The mount answers the check from its lease, and the rename reaches the owner a round trip later.

**Not fixed.** Nothing has been built. The mount cannot tell that call from a rename that must replace. Later versions of Samba have a flag `VFS_RENAME_HOW_NO_REPLACE`; whether their rename passes it is unchecked. A VFS module could add `RENAME_NOREPLACE` whenever `smbd` has found no target.

**Test.** `clients/samba_rename_replaces_saved_file` is an expected failure.
