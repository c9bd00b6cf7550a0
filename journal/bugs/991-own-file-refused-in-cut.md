# Bug 991: in a cut, a site's own file was refused beside a locked remote mapping

**Found by** the independent tester of the fix of 873 (a model). `pwrite` and `pread` gave `EHOSTUNREACH`, although no lock was lost.

**Cause.** A handle asked the mapped file's owner at its first access, and for each new version of its own file.

**Fix.** Neither the version at the open nor the mount's own commits need a request. The former precedes each loss that the open precedes, and a process of this mount finds the loss when it requests its own lock.

**What remains.** After another mount's change the access is still refused, because that change can follow a loss.

**Cost.** Fewer requests. A descriptor that was opened between a loss and its discovery can read the version at its open.

**Tests.** `TestOwnChangesNeedNoOwnerOfAMappedFile`, `clients/own_file_is_refused_beside_remote_mapping`.
