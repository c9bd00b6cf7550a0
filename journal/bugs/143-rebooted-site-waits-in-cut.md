# Bug 143 (open): a site that reboots in a cut refuses even its sealed copies

**Known** as a cost of the fix of [bug 106](106-old-disks.md). The site waits for one other site, or for `site accept-disks`.

**Cause.** After a reboot, current disks cannot be told from machines that were rolled back. That entry has the proof.

**No fix was built.** The proof also covers sealed copies. Between the snapshot and the rollback, the site may have given up its copy for an `unseal`, and the owner may have changed the files.
Serving the copy by its path would then be a stale read.

**Test** (Linux 7.3.0-fc-v892): `operator/rebooted_site_refuses_sealed_copy_in_cut`, an expected failure. It also checks that the copy is readable after the command.
