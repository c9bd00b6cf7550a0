# 966: `fsck --repair` skipped busy shards silently

**Found** by an independent tester, a model, in the fix of 806: `test/bugs/finds/storage/repair_skips_busy_diverged_shards.py`.

**Cause.** Digests at different log indexes cannot be compared, and that outcome counted as equal rows.

**Fix.** The repair names each such shard and fails. After `site remove` it only names them, because that recovery must succeed under load.

**Test.** `TestRepairFailsForABusyShard`.

**Limit.** A busy shard is still not repaired. That needs digests at one log index, which was not attempted.
