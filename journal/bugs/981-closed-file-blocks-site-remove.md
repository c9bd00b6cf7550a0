# 981: `site remove` listed a closed file for good

**Found** by an independent tester, a model: `test/bugs/finds/backup/closed_file_blocks_site_remove.py`. It was a regression of [934](934-retired-site-loses-open-file.md).

**Cause.** The list had each hold. A hold ends when the orphan's owner asks for references, and that site was down.

**Fix.** The shard asks each holding mount about its held orphans, and omits those that it reports as unreferenced. Those of a silent mount stay.
Omitting all holds of a mount that answers would have lost the references without a handle, such as `O_PATH`.

**Test.** `TestSiteRemoveListsAHeldOrphanOnlyWhileItIsReferenced`.

**Cost.** For each `site remove`, one message per 4,096 holds of a mount and shard that have no open file, and another 1.5 s if that mount is silent.
