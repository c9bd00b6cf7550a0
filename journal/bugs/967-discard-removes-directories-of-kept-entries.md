# 967: a discard took the directories of entries that stayed

**Found** by an independent tester, a model, in the fix of 816: `test/bugs/finds/storage/discard_removes_directories_of_kept_entries.py`. Another user's saves made a tree of 150 MiB unrestorable.

**Cause.** The tree's files freed nothing, since a snapshot had their bytes, but kept their user the largest. Its directories were next, and freed a few hundred bytes.

**Fix.** For a user's entries without content, only the user's rows on that node count. A discard in advance does not take them while the user has more bytes in extents that stay.
Taking all directories last was rejected: one user's flood of empty directories would then empty the others' trash.

**Test.** `TestSelectionTakesOnlyEntriesThatFreeSpace`.

**Limit.** A write that waits, or a full metadata disk, can still cost the directory of an entry that stays.
