# Bug 998: `prefetch --files-from` split its paths at the wrong byte

**Found by** CI: `TestCommandsFollowAWorkingDirectoryThatAnotherMountHasReplaced` failed once, with "start_length 14 does not fit a path of 10 bytes". No release has it.

**Cause.** Each listed path begins with the kernel's name for the working directory. The mount removed as many bytes as that name had when the request was sent.
After another mount's rename, the kernel can correct the name in between.

**Fix.** The list has the length of the name with which it was built.

**Test.** That test, which meets the race only by chance. No test forces it yet.
