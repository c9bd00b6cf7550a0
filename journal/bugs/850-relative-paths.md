# Bug 850: a command resolved another tree than the caller's kernel

**Found by** an independent tester (a model). For 2 s after another mount had replaced the working directory, `roamfs rm -r NAME` deleted the new tree and exited with 0.

**Cause.** The command prefixed `getcwd`, which lags, and the mount resolved that text.

**Fix.** The command's kernel resolves a path by `O_PATH` descriptors up to its start in a mount. The mount gets that descriptor and starts at its inode. The kernel's text is only a hint:
if it leads elsewhere, the mount follows the inode's links upwards. A second path keeps the ID that it had when it was resolved.

**Options.** Letting the kernel resolve the whole path would be exact too, but `status` must work in a cut, and the trash takes missing names. `ESTALE` on a mismatch would be safe, but the lag can last a minute.

**Also fixed.** A covered working directory, `/proc/PID/cwd` and `/proc/self/fd/N`, `..` into a covered directory, and `fs.protected_symlinks` outside the mount. The new differential test found one more wrong tree:
below a covered bind mount, the resolution of the mount's own root was redirected and dropped the rest of the path.

**Cost.** One `openat` and one read of `fdinfo` for each component before the mount point. No request, unless the hint is outdated.

**Tests.** `TestCommandsFollowAWorkingDirectoryThatAnotherMountHasReplaced`, `TestTreeCommandsAgreeWithCoreutilsBesideOtherMounts`, `TestPathStartsAtItsInode`.
