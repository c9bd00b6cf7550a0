# Bug 946: quotas miscounted a user's scheduled snapshots

**Found by** an independent tester (a model). After one manual snapshot, an unchanged 10 MiB counted 40 MiB. A removed file also counted after the removal of each snapshot that had it.

**Cause.** The count came from the base of the packs, which can be a manual snapshot with the scheduled ones inside it. It is stored in the later snapshot, although the earlier one has the bytes.

**Fix.** The count comes from the policy's previous snapshot. The schedule clears that of the oldest one with the operation `clear_retained`.

**Open.** The snapshots of a removed tree do not count what the newest has, because no schedule remains to change them. A subdirectory that is sealed in place has new IDs, and counts twice until the earlier snapshots expire.

**Cost.** One log entry for each expiry of a user's policy with changes, and a second manifest to read after a manual snapshot.

**Test.** `TestRetainedBytesIgnoreAManualBase`, `TestOldestSnapshotRetainsNothing`.
