# Bug 502: a copy is lost in a rename

**Found by** the independent testers of sealing and of the known issues (models).

**How it showed.** Of 8 sealed trees with copies that were being renamed when their owner was destroyed, 6 or 7 returned. In a one-way cut, a refused rename made a copy unreadable, and lost with the owner.

**Cause.** The pin was the copy's only record of the root, and a revocation erased it. The probe that precedes a revocation was skipped for directories without entries, and a sealed root has none.

**Fix.** A revoked pin keeps its inode until it is renewed or dropped, and the repair uses it. A surviving entry supplies the link then, since the rename may have been made.
The revoked inode stays in the index of children under the name `/`, which no lookup matches: otherwise the pin on its parent counts as unused. Sealed roots get the probe.
Ordinary directories gain the same, so one that was being renamed is rebuilt with its name and permissions.

A flag in the log command selects this, so that a replay of older entries gives the same rows.

**Cost.** One more round trip in the rename of a tree with copies. A tree whose owner is lost within a round trip of its removal can return.

**Tests.** `TestBackupSurvivesSiteLossAtEachStep`, `TestRefusedRenameLeavesThePinOfACopy`.
