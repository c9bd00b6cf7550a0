# Bug 854: set-ID bits were cleared or kept by the wrong user's rights

**Found by** an independent tester (a model). `roamfs chmod -R ug-s` changed another user's writable file. `fallocate`, punches and copies kept the bits if root had opened the descriptor and another mount had set them.

**Cause.** The owner admits a writer's removal of set-ID bits, because the kernel sends that as a `chmod` for `fallocate`, and no kernel checks a tree command. The range calls carry no `FUSE_WRITE_KILL_SUIDGID`, so the mount used the rights of the opener.

**Fix.** A tree command requires the owner's rights for a mode, on the version that its batch requires. A range call reads the capabilities of its actual caller.

**Cost.** One read of `/proc`, only for a file that has set-ID bits or capabilities.

**Tests.** `chmod -R ug-s` in `TestTreeCommandsAgreeWithCoreutils`, and `TestKernelWritePaths/WriteClearsPrivileges`.
