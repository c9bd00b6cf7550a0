# Bug 952: a truncated sparse file was exempt from byte quotas

**Found by** an independent tester (a model). After `truncate -s 1T` and `truncate -s 0`, 129 MiB passed a limit of 1 MiB, and `usage` had shown nothing.

**Cause.** The fix of 860 let a file regain its largest size, holes included.

**Fix.** The inode also records how much of that was holes. These come back only as holes, so a copy that keeps them still succeeds.

**Options.** A bound by the stored bytes alone cuts off the overwrite of a sparse file with equal content. An expiry empties the output of a program that truncates first and writes hours later.

**What remains.** The user can extend the file to 1 TiB again and fill it in place, like any sparse file in the tree. `usage` then shows that size.

**Cost.** Up to 10 bytes in the inode of a truncated sparse file. A truncation sums the slices that it removes.

**Test.** `TestTruncatedHolesComeBackOnlyAsHoles`.
