# Bug 205: `status` said `healthy` while a node lacked saved file data

**Found by** the independent testers of storage and of the operator's tools (models). The first `healthy` after a restart showed 384, 384 and
0 MiB per node. A node with 12 MiB left stayed `healthy` for good while it refused each extent.

**Cause.** A voter counted as complete if its disk had once finished a catch-up.

**Fix.** A node reports a shard as lagging unless it has copied each other voter's log to its end within the last 6 s, since its own start, its last
pause of over 1.5 s and its last failed poll. After such a gap it polls the newest entries too. A queued repair also counts, unless no voter has a good copy: waiting
would not help then, and `fsck` reports the file.

Rejected: comparing the logs at the time of the query. Under load a put is always in flight, so the site would never be healthy.

**Remains.** After a cut or a disk stall of less than about 4 s that fails no poll, a node may lack the saves of that time for up to 4 s more while the site is `healthy`. They are on two other nodes.

**Cost.** `healthy` returns up to 2 s later after a restart.

**Tests.** `TestReturningNodeLagsUntilItHasPolledEachSibling`, `TestShardIsHealthyOnlyIfAnyDiskMayBeLost`, and the scripts
`storage/status_healthy_while_node_lacks_data` and `operator/status_healthy_while_node_lacks_file_data`.
