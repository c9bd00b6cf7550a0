# 545: restored bytes counted as free

**Found** by an independent tester, a model: `test/bugs/clients/df_counts_restored_file_as_free.py`. `df` and moves counted them until the entry ended.

**Cause.** An entry recorded its shared bytes once.

**Fix.** The log entry that adds the first reference to an extent of the trash, or removes the last, updates them. So the bytes also become free again with the last snapshot that has them. A discard trusts no count, and audits first.

**Tests.** `TestTrashBytesFollowLaterReferences`.

**Cost.** One seek per changed reference in a shard with a trash. A file that is removed together with its copy still counts as used until its entries end: an exact count needs references across shards.
