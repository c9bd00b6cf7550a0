# Bug 504: the recovery aborts half of a transaction

**Found by** the independent testers of sealing and of the others' leads (models).

**How it showed.** The coordinator of an `unseal` was lost when one site had committed and the other had not. The sealed tree and its successor were both deleted. After a replacing rename, the old file was back at its path, in no list.

**Cause.** Each participant aborted the intents of a removed site by itself. [site-loss.md](../site-loss.md) held that an abort never deletes a file, which is false for a draft.

**Fix.** If a transaction has two participants outside the coordinator's site, each stores a copy of the decision with its commit. A later commit tells it below which
transaction all are complete, and it deletes those copies. `site remove` first fences all shards and collects the intents, then asks all shards for copies, and commits a transaction
if any has one. The copy names the participants' serials, so the intent of a duplicate `Prepare` is still aborted. The recovery's own commits store copies too, so it may be interrupted.

A transaction that publishes a draft commits without a copy: the draft is complete, and the tree that it replaces may be lost. Other aborted transactions are listed as `undone`.

A second round that marks all intents before any is applied would need no copies, but a participant that is cut off would then block the others.

**What remains.** A change that had returned is undone if no remaining site had its decision. Waiting for one would add a round trip to each such change. It is listed now.

**Cost.** One row per such commit and participant, usually for under a second. Not measured.

**Tests.** `TestUnsealIsDecidedOnceAfterLossOfCoordinator`, `TestReplacingRenameIsCommittedOrReportedAfterLossOfCoordinator`, `TestParticipantDeletesItsCopiesOfCompletedDecisions`.
`TestRecoveryFromSiteLoss` now derives the expected links from the logs of the remaining sites.
