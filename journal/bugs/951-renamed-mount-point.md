# Bug 951: tree commands acted on covered files after a remote rename

**Found by** an independent tester (a model). `rm -r` removed them, and exited with 0.

**Cause.** The kernel lists a mount point by its old path until it looks up the new name, which the command never made it do.

**Fix.** The mount knows which inode the kernel has at each listed path. Each command's walk compares that inode, and a command on a tree follows its links up to its current path.

**First attempt.** A tree command opened its path with `O_PATH` first. That missed a directory that had moved from outside to below that path, and all other commands.

**Cost.** Tree commands, `seal` and `unseal` read the ancestors of each mount point inside the mount.

**Tests.** `TestTreeRemovalSeesAMountPointBelowARenamedDirectory`, `TestCommandsSeeAMountPointThatHasMovedBelowTheirPath`.
