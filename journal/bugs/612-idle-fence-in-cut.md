# Bug 612: a long cut fenced a live writer that nobody waited for

**Found by** the independent tester of the core (a model). After a cut of 630 s, `fsync` and the unlock gave `EIO`, and a returned write was gone.

**Cause.** An audit of an extent, or an attempt to move the file, starts a watch that fences a mount after 10 minutes of silence. That watch took a cut for the mount's death.

**Fix.** Its count restarts while the mount's site is suspect and not removed. A mount that is silent for 10 minutes within a site that answers is still fenced, because nothing else frees the extents of a dead one.

**Cost.** The unsaved extents of a mount that dies in a cut are freed 10 minutes after the heal.

**Tests.** `TestIdleWriterIsFencedOnlyWhileItsSiteAnswers`, and `test/bugs/history/audit_fences_writer_in_long_cut.py`, which takes 11 minutes.

## The second fix: no fence without a caller

**Found by** a review of the first fix (a model): a mount that was paused for 10 minutes still lost its returned writes although nobody used the file. Reading the code showed
a second case. The move of a directory, even an automatic one, fenced the holder of its write lease after 3 s, with its buffered creates.

**Fix.** The idle watch is gone, and neither an audit nor a move fences. The watch had two purposes:

| Purpose | Now |
|---|---|
| A dead mount must not block a move for good. | A file moves *with* the write lease and locks of a mount that answers no probe for 3 s (`ReleaseCandidate.silent_mounts`). That is safe at any time, since writers at a third site are supported; the rule against it only keeps a live writer near its file. |
| The extents that a dead mount stored under its lease must be freed. | They stay until another mount uses the file, which any `stat` does. |

A directory cannot move with its write lease, whose reserved IDs belong to their home. Its move is dropped while the holder is silent. `move` and `hold` list the directory, which is a request like any other.

**Cost.** The space of a dead mount's unsaved extents, until the file's next use. A blocked move takes one more round trip to end.

**Tests.** `TestMoveKeepsWriteLeaseOfSilentMount` replaces `TestIdleWriterIsFencedOnlyWhileItsSiteAnswers`, which required the fence. `TestMoveDoesNotFenceSilentWriterOfDirectory`.

The changed timing made seed 76 of `TestRandomSealing` show an unrelated leak. A link into a sealed root was prepared at the file's site before it failed, and that site kept its pin on the root as if it had a copy.
Such a mutation now fails before it prepares anything.

`TestUnsavedExtentsOfDeadMountAreFreedAfterTheNextRead` has the other half of the replaced test: a dead mount loses its lease and its unsaved extents, now at the file's next use.
