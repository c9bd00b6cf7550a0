# Bug 925: a clock that was ahead exposed a trash entry

**Found by** a model's review of the documented limits. A file was removed in a private tree at a site that was 10 s ahead. After `chmod 755` of an ancestor, other users could list and restore it.

**Cause.** The times of two nodes decided whether the removal had preceded the `chmod`.

**Fix.** The removing mount adds up the exposure times that it knows of the ancestors, and the entry stores that sum. Each exposure raises its directory's time. If the ancestors still have that sum,
none has changed since. Otherwise the entry is hidden from other users, unless its time is over an hour after the latest exposure.

| Option | Why not |
|---|---|
| Measure the clocks' offsets at the query | It misses a clock that was corrected since. |
| Let the `chmod` read all shards' clocks | It costs a request to each shard of each site. |
| Only the margin | It would hide all removals of the hour after each `mv` or `chmod`. |

**What remains.** Clocks that differ by over an hour. `restore --since` still uses the clocks to leave out what a directory inside the tree had hidden.

**Cost.** A walk over the cached ancestors in each removal, rename and truncation, and 10 bytes if one was ever exposed. What `roamfs rm -r` removes has no sum, so the margin hides it from users other than root, its owner and its remover.

**Test.** `TestTrashExposesNothingWhateverTheClocksAre`.
