# 830: a recovery restored a partial snapshot, and the whole ones expired

- **Found by** an independent tester, a model.
- **Symptom:** after a site's loss, the policy took snapshots of the surviving part, and expired the others. A rebuilt directory lacked its extended attributes.
- **Cause:** nothing told a snapshot from before the loss from a later one. A path pin is not renewed for extended attributes.
- **Fix:** the mark records the removed sites. The last snapshot before a removal never expires, and `fsck --repair` names it ([partial-snapshots.md](../partial-snapshots.md)). The repair marks a rebuilt directory, and `restore` gives that the snapshot's attributes.
- **Test:** `TestExpiryKeepsTheLastSnapshotOfMissingFiles`, `TestProtectedShotIsRecoveredAfterItsMoveAndTheLossOfItsSite`, `TestRestoreRefusesConflictingTargets`.
- **Cost:** each policy keeps a snapshot for each removal of a site, until someone deletes it. It needs format 5.
