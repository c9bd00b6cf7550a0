# Bug 621: a rename in a cut took a reachable site's path to its own files

**Found by** the independent tester of the core (a model), on Linux 7.3. With vancouver cut off, tokyo moved its directory below one of vancouver's. london, which owned a subtree in it, was then refused by both paths until the heal.

**Cause.** The fix of [608](608-pins-in-a-cut.md) reads an unreachable ancestor's link from the coordinator's pin. That shows nothing about london, which needs its own pin and cannot get one. Its failure came after the decision.

**Fix.** Such a rename asks each site whose path it changes to pin the new parents before the decision, and is refused if one cannot. That follows the checks of the links, so the moved directory is not on the path that it waits for.

The rename of another site's *file* into such a directory still succeeds. A refusal would fail saves by rename for a placement that no application sees.

**Cost.** One round trip for such a rename, only in a cut. A site that still has an unused pin on the moved directory can refuse it too.

**Tests.** `TestRenameInCutKeepsThePathOfThirdSite`, `history/rename_in_cut_takes_third_site_path`.
With `--file`, that script shows the rename of a file. That stayed open at first: the site cannot get a pin from the cut-off owner, and an answer from its own state could be stale.
A refusal of the rename was not built, because a file's rename checks no ancestor, and each would need a round trip for pins. The site now walks that path by
[the pins of its peers](../path-pins.md#an-outage-hid-a-third-sites-files): the site that has renamed the file has them, or owns the directory.
