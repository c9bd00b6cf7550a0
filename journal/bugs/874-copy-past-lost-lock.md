# Bug 874: `copy_file_range` and `sendfile` read past a lost lock

**Found by** an independent tester (a model). Through its second descriptor, a process copied a file that the next holder had half rewritten.

**Cause.** These requests name a thread but no lock owner, and only a copy's target was checked.

**Fix** (`checkLockOwner`). The source of a copy and each page read get the check by thread that `fsync` has.

**What remains.** A page that an unaffected descriptor of the same mount has read since the loss is served to all, because the kernel sends no request for it.
Only failing the page reads of all processes would prevent that, and would end them with `SIGBUS` for another one's lock.

**Cost.** A page read of a file with `fcntl` locks reads `/proc/TID/status`.

**Tests.** `TestEachReadObeysALostLock`, `clients/copy_reads_past_lost_lock`.
