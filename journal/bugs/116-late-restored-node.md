# Bug 116: a restored node that started late left shards without a leader

**Found by** the independent tester of the storage fixes (a model). One node had no copy, and another started 8 s late.

**Cause.** Its peers no longer counted as copies once they had served, so it found no majority of copies.

**Fix.** They count as copies for each node that has not written since.

**Test.** `TestLateCopyJoinsCopiesThatAlreadyServe`; `operator/late_node_blocks_restored_site`.

[Bug 103](103-missed-restore.md) has the shared design, the rejected options and the cost.
