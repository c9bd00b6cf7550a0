# Bug 712: an SMB write lands under another site's lock (open)

**Found by** the independent tester of the connectors (a model). It did so in 5 of 5 rounds.

**Cause.** `smbd` calls `F_GETLK` and then `pwrite`, and the query reserves nothing.

**Not fixed.** Nothing has been tried. A VFS module could hold a lock during the write.

**Test.** `clients/samba_write_passes_granted_lock` is an expected failure.
