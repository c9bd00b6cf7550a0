# Bug 884: a share mode held at one Samba server only

**Found by** an independent tester (a model). Clients of two servers both opened a file with "deny write", and one save was overwritten.

**Cause.** smbd keeps share modes in its own database.

**Fix.** The module gives each file's share mode to the mount by an ioctl, before any truncation, and the mount takes it as locks. [share-modes.md](../share-modes.md) has the design and the cost.
With an older mount the module logs that once, and behaves as before.

**Tests.** `TestShareModeHoldsAtAllSitesUntilTheClose`, `TestShareModesConflictExactlyIfAnAccessIsDenied`, `TestShareModeMovesWithItsFile`,
`finds/clients/samba_share_mode_holds_at_one_server` and `finds/clients/samba_share_modes_match_one_server`.
