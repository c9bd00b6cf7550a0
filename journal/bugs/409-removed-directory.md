# Bug 409: creates succeeded in a removed directory

**Found by** the independent tester of mobility (a model). `close` then failed. In a race, `open(O_CREAT)` gave `ESTALE`.

**Cause.** A buffered create did not look at the directory's links, and the mount had used up the kernel's one repetition.

**Fix.** It looks at them, and such an open keeps its repetition.

**Test.** `TestCreateInRemovedDirectoryFails`, `TestCreateFollowsSymlinkThatAnotherMountCreated`; the scripts of 409.

[Bug 408](408-kernel-and-mount-disagree.md) has the shared design, the rejected options and the cost.
