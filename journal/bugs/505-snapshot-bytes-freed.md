# Bug 505: the repair leaves a snapshot's surviving bytes to be freed

**Found by** the independent testers of sealing and of the operator's tools (models).

**How it showed.** A snapshot named extents at a lost site, which another site stored for the source files. It was listed as `incomplete`, read correctly, and gave `EIO` once the sources were deleted.

**Cause.** The recovery searched only for the slices of files. A sealed root has none, and its references were at the lost site.

**Fix.** For each tree with a share at a removed site and no complete copy, `site remove` and the repair read the manifest. The owner stages each of those extents that any site stores or caches,
and stores a reference to it. If all are found, `Seal.salvaged_sites` records that, and the tree is not incomplete. Each later repair searches again for the others.

The command decodes the manifest, not the shard's leader: it can have 2 GiB, and any mount may have written it.

**Cost.** The recovery copies those extents to the tree's owner. Not measured.

**Test.** `TestRepairKeepsSurvivingExtentsOfASnapshot`.
