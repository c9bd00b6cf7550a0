# Bug 910: an SMB session served the old tree after a seal of its share

**Found by** an independent tester (a model). After `seal` and `unseal` of a share's directory or an ancestor, each new open in an existing session read the old bytes, and writes failed.

**Cause.** smbd enters the share once, skips later `chdir` calls to the same path, and resolves names from its working directory. Both commands replace that directory.

**Fix** (`packaging/samba/connection.c`). Before each lookup from the share's root, the module enters the share's path again. If that fails, so does the lookup: ignoring a refusal would serve the old tree in a cut.
A comparison of inodes would need the same walk and one more call.

**Cost.** One `chdir` and one `statx` per such lookup, which the kernel answers under its leases.

**Test.** `finds/clients/samba_share_serves_old_tree_after_unseal`, also with `--ancestor`.
