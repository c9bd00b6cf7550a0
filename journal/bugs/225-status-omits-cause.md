# Bug 225: `status` named no cause for leaderless shards of a serving site

**Found by** the independent tester of the operator's tools (a model), in a site of twelve nodes after a restore. Only the logs of three nodes said which disk had objected.

**Cause.** `status` showed a node's suspension only if no node of the site served.

**Fix.** While a shard has no leader, it adds the first cause that needs an administrator. The JSON has it as `suspension` of that node.
[Bug 132](132-late-copy-obeys-abandoned-disk.md) is why the tester's shards had no leader.

**Cost.** None.

**Test.** `TestServingSiteNamesTheCauseOfALeaderlessShard` fails without the fix. `operator/status_omits_cause_in_large_site` passes on Linux 7.3.0, but no longer reaches this state.
