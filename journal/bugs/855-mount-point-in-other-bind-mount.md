# Bug 855: `rm -r` removed a mount point through a bind mount

**Found by** an independent tester (a model). `roamfs rm -r` removed a directory that was a mount point in another bind mount of the file system, with the files that it covered. `rm` gives `EBUSY` there.

**Cause.** The mount process knew only the mount points inside the mount through which the command had come.

**Fix.** A removal checks the mount points of all mounts of the file system in the command's namespace. [951](951-renamed-mount-point.md) identifies them after a rename.

**Cost.** None: the command's mount table was read already.

**Test.** `TestTreeCommandsAgreeWithCoreutilsBesideOtherMounts`.
