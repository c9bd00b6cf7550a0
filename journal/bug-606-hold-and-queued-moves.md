# 606: `hold` did not stop queued moves, and `mkdir` needed the site of an overridden hold

**Found by** the independent tester of mobility (a model). After `hold` had returned, 58 of 60 files still left.

**Cause.** A hold was checked only when a move was queued, and the owner reported a fragment as finished although it was taking it away. Separately, a subdirectory was created at the site that its parent's hold names, not where the parent is.

**Fix.** An automatic move checks the hold again before it is staged and when its release is proposed. A `move` or `hold` cancels the attempts to other sites, and waits for a release that is already in the log.
A subdirectory of a held directory is created at that directory's owner.

**Rejected.** Using the hold's site unless the parent's last move was a command: subdirectories inherit the hold, but no last move.

**Tests.** `TestMoveToTheOwnerEndsAnEarlierMove`, `TestSubdirectoryOfAHeldDirectoryIsCreatedAtItsOwner`; both scripts of 606. `TestWaitingMkdirIsRefusedIfItsDirectoryIsHeldAtCutOffSite` required the refusal that is this bug.
`TestMkdirDoesNotNeedTheCutOffSiteOfItsHold` replaces it, and requires success within the same limit.
