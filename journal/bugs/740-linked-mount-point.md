# Bug 740: a mount point that is a symbolic link skipped the checks

**Found by** the independent tester of the clients (a model). `roamfs mount` covered a live mount, and could not replace a dead one.

**Cause.** Only the parent was resolved before the search in the mount table, because `lstat` fails on a dead mount.

**Fix.** The kernel resolves the whole path, through an `O_PATH` descriptor.

**Test** (Linux 7.3.0-fc-v892): `guards/linked_mount_point_skips_checks`.
