# Bug 207: one unreadable extent stopped its shard's rebuild

**Found by** the independent tester of storage (a model). With one block corrupt on two nodes, an emptied third node never got the 1,490 later files.

**Cause.** The emptied node is a voter, and answers that it has not caught up. That made the read "unavailable" instead of "corrupt", which
anti-entropy repeated without end. A dead voter does the same to its replacement.

**Fix.** The extent is queued for repair if any voter reports it as corrupt and none serves it. The shard stays under-replicated until the
repair has succeeded or all voters have answered. A failing shard no longer ends the poll of the others. `EBADMSG` and `EUCLEAN` from a segment count as damage.

**Cost.** None.

**Tests.** `TestCorruptExtentDoesNotBlockCatchUp`, and the script `storage/damaged_extent_blocks_rebuild`.
