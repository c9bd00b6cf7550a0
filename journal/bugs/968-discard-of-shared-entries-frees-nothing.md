# 968: a small lack discarded a whole tree whose copy was in the trash too

**Found** by an independent tester, a model: `test/bugs/finds/admin/discard_of_shared_entries_frees_nothing.py`. A lack of 10 MiB took all 100 entries of the tree.

**Cause.** An extent counted as freed by its first entry. That discard freed nothing, so the next round took the next entry.

**Fix.** The selection asks all shards how many entries have each shared extent, and takes them together at the turn of the last. Taking the later ones at the turn of the first was
rejected: they can be another user's newest.

**Test.** `TestSelectionTakesOnlyEntriesThatFreeSpace`.

**Cost.** One more request to each shard for each round of candidates that has shared extents.

**Limit.** If more than 4,096 shared extents precede the last entry, or that is at another site, the earlier entries go first, as before. Three or more hard links count as two.
