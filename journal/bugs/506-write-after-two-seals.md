# Bug 506: a confirmed write is in no file

**Found by** the independent tester of sealing (a model).

**How it showed.** `v1` and `v2` shared a file by a hard link. After `seal v1` and `seal v2`, a process in the old `v2` appended to it, and `fsync` succeeded.

**Cause.** The link from the replaced `v1` lasts until that tree is collected, and counted as a link from outside. So the file was thawed, not retired.

**Fix.** A freeze records which links the seal replaces, and the thaw keeps their directories in the inode. A file is retired when its last other link is replaced or removed.
Removing the links at the thaw would need a recall of leases there, and would change the link count under open descriptors.

**Cost.** A process that unlinks the last outside name of such a file, and then writes to it, gets `EROFS`. A write lease from before that
unlink still commits, as on any unlinked file; 3 of 750 further seeds showed that the model had to allow this.

**Tests.** `TestFileWithLinksOnlyInReplacedTreesIsReadOnly`. The model of the seeded simulation had the same mistake, and now has the rule.
