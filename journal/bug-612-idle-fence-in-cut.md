# Bug 612: a long cut fenced a live writer that nobody waited for

**Found by** the independent tester of the core (a model). After a cut of 630 s, `fsync` and the unlock gave `EIO`, and a returned write was gone.

**Cause.** An audit of an extent, or an attempt to move the file, starts a watch that fences a mount after 10 minutes of silence. That watch took a cut for the mount's death.

**Fix.** Its count restarts while the mount's site is suspect and not removed. A mount that is silent for 10 minutes within a site that answers is still fenced, because nothing else frees the extents of a dead one.

**Cost.** The unsaved extents of a mount that dies in a cut are freed 10 minutes after the heal.

**Tests.** `TestIdleWriterIsFencedOnlyWhileItsSiteAnswers`, and `test/bugs/history/audit_fences_writer_in_long_cut.py`, which takes 11 minutes.
