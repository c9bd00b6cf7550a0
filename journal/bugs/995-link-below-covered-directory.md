# Bug 995: a command removed the wrong file from a covered working directory

**Found by** an independent tester (a model), once. A symbolic link led to a mount point below the working directory, which another mount covered. `roamfs rm -r link/file` removed a file of the covering mount.

**Cause.** At a mount point, and at `..` of its root, the mount gave the rest of the path back as an absolute one.

**Fix.** It also returns the names that it has walked, and the command's kernel resolves them from the descriptor of the start. `prefetch --files-from`, which changes nothing, still uses the absolute path.

**Cost.** None.

**Test.** `TestCommandFollowsALinkBelowACoveredWorkingDirectory`.
