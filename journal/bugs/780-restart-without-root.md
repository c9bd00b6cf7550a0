# Bug 780: a restart without root uncovered the local directory

**Found by** a developer (a model), with the design of [a stopped mount](../stopped-mount.md).

**Cause.** `fusermount3` calls `lstat`, `access` and `statfs` on the mount point, which fail on a dead mount, so it cannot cover one. The restart detached the dead mount just before it ran
that program. A save in between went to the local disk, and all later ones did if the program failed.

**Fix.** Without root, `roamfs mount` refuses a mount point that has a dead mount, and names `fusermount3 -u` and `--takeover`. Closing the gap instead needs a process that keeps the connection across the restart.

**Cost.** Such a mount no longer restarts by itself after a crash. `sim` unmounts first.

**Test.** `TestOnlyRootReplacesADeadMount`. No mount without root was run, because `/dev/fuse` has mode 600 on the test machine.
