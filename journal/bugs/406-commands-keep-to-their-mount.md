# Bugs 406 and 413: commands ignored the mount that they came through

**Found by** the independent tester of the guards (a model). `seal` and `unseal --remove` deleted trees through a mount with `ro`, below a
directory that the user could not search, and for an empty path. A snapshot of a nested bind mount was empty, with exit status 0.

**Cause.** A command found the control socket from `/proc` and sent a path as text. The mount process knew only the user, and took the
mount's root from the command.

**Fix.** The command sends an `O_PATH` descriptor of the mount point, which the kernel grants only to a user who can reach it, and without
a request to the mount. The mount process looks the descriptor's mount up in the command's `/proc/PID/mountinfo`, and takes the root, `ro`
and the nested mount points from there. A path through a nested mount point is redirected like an absolute symbolic link. Both paths of
`seal --as` must be in one mount, as those of `link` are. An empty path gives `ENOENT`. Commands now follow `fs.protected_symlinks`.

**Rejected.** A check in the command would not guard the socket. A check of the mount point's ancestors in the mount process would miss
other mount namespaces and the access control lists of other file systems.

**Cost.** A command from a PID namespace that the mount process cannot see is refused. Each call reads one `mountinfo`.

**Test:** `TestCommandsKeepToTheirMount`.
