# Bug 513: `site remove` hangs on a suspended site

**Found by** the independent tester of operations (a model).

**How it showed.** `site remove` removed a site and then hung, because another was suspended.

**Cause.** It checked only that the others answer.

**Fix.** It refuses if one is outdated or has a shard without a leader, and the repair if one is suspended. A step fails once its shard has had no leader for 15 s.

**Tests.** `TestRecoveryStepFailsAtAShardWithoutAMajority`, `TestRemovalNeedsEachRemainingSiteToServeOrToWaitForTheLostOne`.
