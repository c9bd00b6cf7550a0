# 606: `hold` did not stop queued moves, and `mkdir` needed the site of an overridden hold

**Found by** the independent tester of mobility (a model). After `hold` had returned, 58 of 60 files still left.

**Cause.** A hold was checked only when a move was queued, and the owner reported a fragment as finished although it was taking it away. Separately, a subdirectory was created at the site that its parent's hold names, not where the parent is.

**Fix.** An automatic move checks the hold again before it is staged and when its release is proposed. A `move` or `hold` cancels the attempts to other sites, and waits for a release that is already in the log.
A subdirectory of a held directory is created at that directory's owner.

**Mistake.** The independent tester of this fix (a model) showed that a second `move` without `--wait` was dropped for a file whose cancelled attempt was still being staged
(`sealing/second_move_is_dropped`, `TestSecondMoveWithoutWaitReplacesTheFirst`). That attempt now starts its successor when it ends.

**Rejected.** Using the hold's site unless the parent's last move was a command: subdirectories inherit the hold, but no last move.

**Tests.** `TestMoveToTheOwnerEndsAnEarlierMove`, `TestSubdirectoryOfAHeldDirectoryIsCreatedAtItsOwner`; both scripts of 606. `TestWaitingMkdirIsRefusedIfItsDirectoryIsHeldAtCutOffSite` required the refusal that is this bug.
`TestMkdirDoesNotNeedTheCutOffSiteOfItsHold` replaces it, and requires success within the same limit.
