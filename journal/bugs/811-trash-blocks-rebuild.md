# 811: the trash blocked rebuilds and drains

**Found** by an independent tester, a model: `test/bugs/finds/storage/trash_blocks_rebuild.py`. 7 to 12 of 16 shards stayed at two copies, with 2 of 266 MiB used.

**Cause.** The planner ignored the trash, and only a put caused a discard, so no copy started.

**Fix.** The planner uses the account of `df`, and a learner discards for its copy: [trash-space.md](../trash-space.md).

**Tests.** `TestFullTrashYieldsToARebuildUnderSaves`, `TestEachNodeHasItsShareOfTheTrash`.

**Cost.** None without a rebuild.
