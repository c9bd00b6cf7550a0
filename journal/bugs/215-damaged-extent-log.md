# Bug 215: a damaged extent log blocked a rebuild

**Found by** the independent tester of the fix of [bug 204](204-state-database-not-scrubbed.md) (a model). With one flipped bit in the extent index of one node, the rebuild of another never ended, and the damaged node waited for it.

**Cause.** A catch-up reads the extent logs of both other voters to their ends.

**Fix.** The store lists a damaged log from its replica rows, which have the same sequence numbers. If those are damaged too, the rebuild still waits.

**Cost.** A damaged log costs a scan of the index for each poll that reaches its end.

**Tests.** `TestDamagedLogIsListedFromTheReplicaRows`, and the script `storage/damaged_index_blocks_rebuild`.
