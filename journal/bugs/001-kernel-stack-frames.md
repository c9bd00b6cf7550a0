# 001: CI failed on one build of Linux 6.18.44

**Found by** an independent tester (a model). `TestStatReturnsARemoteModeBeforeTheKernelStoresIt` failed in 100 of 100 runs there.

**Cause.** The mount recognised a `stat` by the frames `fuse_getattr` or `fuse_update_get_attr` in `/proc/TID/stack`. That build has inlined the second and
made the first a tail call, so the stack is `fuse_do_getattr`, `vfs_getattr_nosec`. The mount took the safe path and waited 750 ms, which the test rejects.

**Fix.** A `stat` is recognised by the number in `/proc/TID/syscall`, which is part of the kernel's ABI. That is a proof only for an inode that is no directory:
the path walk of a `stat` checks the permissions of directories. Adding `vfs_getattr_nosec` to the list was rejected, since the next compiler can remove that frame too.

**Mistake.** The first version accepted `fstat` too. The independent tester of this fix (a model) showed that its number on amd64, 5, is `open` in a 32-bit program, which was then checked against the old mode
(`leads/open_of_32_bit_program_uses_old_mode`). Only `statx` and `newfstatat` count now.

The frame `fuse_permission` still proves a permission check, which may get outdated times. It is an inode operation that goes on after its request, so it cannot be
inlined or be a tail call. Any other stack gets the current times.

**Cost.** `stat` of a directory, and the `fstat` system call, wait up to 750 ms once after another mount has changed its mode, if the caller's access may have changed.

**Tests.** The test above is unchanged. `TestUnknownFramesAreNoPermissionCheck` has the stack of that build, and `TestOnlyKnownSystemCallsAreStat` the numbers. They replace
`TestParseAttributeUse`, whose function is gone. They ran on 7.3.0-fc-v793; no machine with 6.18.44 was at hand.
