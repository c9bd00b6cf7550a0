# Bug 523: a refused `restore` left its staging tree

**Found by** the independent tester of operations (a model). Its script was lost; `operator/refused_restore_leaves_staging_tree` shows the same on Linux 7.3.

**Cause.** `unseal` gives each directory its old owner. A user could neither move names out of another user's directory nor delete them, and that owner could not enter the staging directory.

**Fix.** The mount refuses that `unseal` unless the caller could remove each name. The staging tree is then still sealed, and its sealer may remove it.
The check is in the mount because that has the manifest and the caller's real rights, also under root squash.

**Cost.** A user can no longer restore a snapshot with such a directory at all, although that had worked if one rename moved it along with its parent. The manual had always required root or the owner.

**Test.** `TestRefusedRestoreLeavesNoStagingTree`.
