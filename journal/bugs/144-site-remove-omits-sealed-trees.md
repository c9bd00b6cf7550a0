# Bug 144: `site remove` gave up sealed bytes without a warning

**Known** as a remainder of [bug 530](530-move-hides-sealed-bytes.md). An operator who retired a site learnt of such trees only from `fsck --repair`, when they were lost.

**Cause.** `site remove` was made for a lost site, and checked only that the site was unreachable.

**Fix.** It runs the repair's audit as if the site were removed, changes nothing, and stops unless the list is empty or `--accept-loss` is given. A site that still serves is scanned too, so the list then has each of its fragments.
A fragment that moves between two remaining sites can escape one scan, so scans repeat until they have together verified every name, as in the repair. What three scans leave open is listed, not dropped.

**The site can return during the scan**, which takes long in a large cluster, and get a file. Invariant: no shard message passes between the site and the others from the start of the scan to the removal. Options:

- Scan again after the fence: too late, the fence is permanent.
- A block in the site map: it outlives a killed command, and leaves a healthy site cut off until somebody clears it.
- Compare the links' silence before and after: leaves the time of the commits open.
- Chosen: a lease of 30 s in each node's memory, renewed each second. A node answers with an ID that changes after a restart or a lapse, and the removal requires the first IDs.

A node that is down at each renewal has no block. To pass a message, it must start and win an election between two renewals, or after the last one, while the site returns too.

**Wrong guesses.** I took a copy's completeness from its pin, which can be older than the copy, so trees with a copy were listed; the command now counts the references.
I also skipped retired fragments, but a file is retired once any one of its hard links is in a replaced tree (`TestLossesOfOwnedFragments`).

**Lost directories inside a lost one.** The repair named only the rebuilt parent, since no entry survives. Path pins know some of those names, so it now lists them as `lost`. The other names are stored nowhere.

**Cost.** One scan of the metadata per `site remove`, and three if a handoff or transaction stays open. With 20,100 fragments in 16 shards on loopback and 3 cores, the refused command took 0.09 s, and a whole removal 0.18 s (one run each). One atomic load per shard message between sites.

**Tests.** `TestRetiredSiteIsRemovedOnlyOnceNothingWouldBeLost`, `TestRemovalListsAHandoffThatTheSiteHasNotAcknowledged`, `TestBlockedSiteGetsNoFragment`,
`TestRemovalFailsIfANodeHasRestartedDuringTheBlock`, `TestRepairNamesLostDirectoriesWhoseParentWasLostToo`, and `operator/move_hides_sealed_bytes_at_other_site --no-move`.
