# Bug 426: a moved directory could not be opened by its name

**Found by** the independent tester of the permission fixes (a model). Another mount renamed an ancestor of the new parent, and moved an open directory there. A relative `stat` then gave it a second
node ID, and the [check of OPENDIR](410-moved-directory.md) refused that one for as long as the first stayed open.

**Cause.** The mount walked to the new parent by the kernel's path, which was outdated. If that path had been reused, it even moved the dentry into another directory.

**Fix.** The temporary name exists only in the right parent. After a failure, the mount reads the current path from the owners. If a second node ID arises all the same, and OPENDIR finds
the first one open and the second unused, the first gets the name back, so the kernel's repetition succeeds.

**Cost.** That open waits for 1 s. Mounts on directories below the second inode are detached.

**Tests** (Linux 7.3): `TestDirectoryInUseMovesBelowARenamedAncestor`, `TestOpenInodeOfADirectoryGetsItsNameBack`; `guards/two_moves_make_directory_unopenable`.
