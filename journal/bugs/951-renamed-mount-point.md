# Bug 951: tree commands acted on covered files after a remote rename

**Found by** an independent tester (a model). `rm -r` removed them, and exited with 0.

**Cause.** The kernel lists a mount point by its old path until it looks up the new name, which the command never made it do.

**Fix.** If a roamfs mount has a mount point inside it, a tree command first opens its path with `O_PATH`.

**Open.** A directory with a mount point that another mount has moved from outside to below the command's path is not seen. Other commands do not make that lookup.

**Cost.** One more read of the mount table, and with such a mount point the lookups of the path.

**Test.** `TestTreeRemovalSeesAMountPointBelowARenamedDirectory`.
