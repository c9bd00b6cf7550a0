# Bug 205: `status` said `healthy` while a node lacked saved file data

**Found by** the independent testers of storage and of the operator's tools (models). The first `healthy` after a restart showed 384, 384 and
0 MiB per node. A node with 12 MiB left stayed `healthy` for good while it refused each extent.

**Cause.** A voter counted as complete if its disk had once finished a catch-up.

**First fix.** A node reported a shard as lagging unless it had copied each other voter's log within the last 6 s, and since its last pause or failed poll. That was a
guess from a timeout. After a cut or a disk stall of under 4 s that failed no poll, the site was `healthy` while the node lacked those saves.

Wrong guess: that comparing the logs at the time of the query would never give `healthy` under load, because a put is always in flight. The comparison only has to wait for
the entries that it has listed, and those arrive within milliseconds.

**Fix.** For each status query, a node lists every other voter's log from its own cursor to the end, and waits up to 1 s until it has those extents. It copies nothing, so a dashboard adds no
transfers. A shard that is not confirmed by then is lagging. So is one with a queued repair, unless no voter has a good copy: waiting would not help then, and `fsck` reports the file.
The timestamps and the detection of pauses are gone.

**Cost.** A status query costs one request per pair of nodes that share extents, as one round of anti-entropy does. It takes 1 s while a node lags or is silent. After a restart, `healthy`
waits for the next anti-entropy poll that is 2 s later than the missed puts.

**Tests.** `TestNodeLagsExactlyWhileItLacksAnExtent`, `TestComparisonReadsAllPagesOfALog`, `TestShardIsHealthyOnlyIfAnyDiskMayBeLost`, the three `TestHealthySiteSurvivesPowerLoss…`, and the scripts
`storage/status_healthy_while_node_lacks_data` and `operator/status_healthy_while_node_lacks_file_data`.
