# Bug 870: after a takeover, `close` reported success for lost writes

**Found by** an independent tester (a model). A descriptor had a pending `EIO` or `EDQUOT`. After `mount --takeover`, its `close` returned 0.

**Cause.** The successor inherits the handle's failure, but has no `fileWriter` for its file, and `saveWrites` returned early without one.

**Fix.** It reports the failure there too. That needs nothing new from the predecessor, so it also holds for a takeover from the previous release.
The state also lacked the losses of released handles, which fail the mount's stop; it now has them.

**Cost.** None.

**Tests.** `TestTakeoverChangesNoResult` runs seeded calls and losses of writes and stores with and without a takeover after each step, and compares all results. It has no lost locks and no cuts.
`TestTakeoverKeepsTheLossOfAReleasedHandle`, `clients/close_after_takeover_hides_lost_writes` with its variants.
