# Bug 996: the removal of a sealed tree followed a symbolic link

**Found by** an independent tester (a model). `RemoveSealed("latest")` deleted the version that the link named, and no trash keeps a sealed tree. `unseal --remove` did the same.

**Cause.** Both resolved their path as `unseal` does.

**Fix.** Both give `ENOTDIR` for a symbolic link, as `rmdir` does. The command also refuses `latest/.`: the kernel resolves that to the target, but `rmdir` and `rm -r` refuse it.

**Cost.** One `readlink` in the command.

**Tests.** `TestRemovalOfASealedTreeRefusesASymbolicLink`, and a case in `client/seal_test.go`.
