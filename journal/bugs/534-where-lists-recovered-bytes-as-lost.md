# Bug 534: `where` lists recovered bytes at the removed site

**Found by** the independent tester of the operator's tools (a model).

**How it showed.** `where -r` listed the bytes of an intact sealed tree at `london (removed)`, like lost ones.

**Cause.** It took each extent's site from the manifest, which never changes.

**Fix.** Salvaged bytes count for the tree's owner. A tree with a complete copy has none at a removed site. This has no cost.

**Test.** Checks in `TestDestroyedSiteIsRecoveredFromSealedCopies` and `TestRepairListsNoIncompleteTreeWhileACacheNodeIsDown` (Linux 7.3.0-fc-v892).
