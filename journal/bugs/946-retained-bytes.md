# Bug 946: quotas miscounted a user's scheduled snapshots

**Found by** an independent tester (a model). After one manual snapshot, an unchanged 10 MiB counted 40 MiB. A removed file also counted after the removal of each snapshot that had it.

**Cause.** The count came from the base of the packs, which can be a manual snapshot with the scheduled ones inside it. It is stored in the later snapshot, although the earlier one has the bytes.

**Fix.** The count comes from the policy's previous snapshot. The schedule clears that of the oldest one with the operation `clear_retained`.

When a policy ends, its node marks the newest snapshot with `retain_tree`, which then counts in full. A file with a new ID and the same extents, as after a seal, retains nothing.

**What remains.** A node that stops just as the policy ends sets no mark. Files of up to 64 KiB in a sealed subdirectory count twice, as they are stored twice.

**Cost.** One log entry for each expiry of a user's policy with changes, and a second manifest to read after a manual snapshot.

**Test.** `TestRetainedBytesIgnoreAManualBase`, `TestOldestSnapshotRetainsNothing`, `TestUsersSnapshotCountsOnceItsTreeIsRemoved`, `TestFileWithAnotherIDAndTheSameExtentsRetainsNothing`.
