# Bugs 878 and 879: a takeover succeeded without nodes, and ignored `--read-ahead-kib`

**Found by** an independent tester (a model). With wrong addresses in the cluster file, the mount's calls failed afterwards, and it lost its locks.

**Cause.** A mount starts even if no node answers, and a takeover had the same check. Only `FUSE_INIT` applied the read-ahead.

**Fix.** A takeover waits up to 10 s for a node of its site before it contacts the old process. It sets the read-ahead after its commit. Without the flag, the previous value stays.

**Cost.** No takeover is possible while the whole site is down.

**Open.** The state still has one copy of a listing for each descriptor, so 900 of them can exceed the 2 s of that step. Sharing them needs a state version that the previous release cannot read.

**Tests.** `TestTakeoverNeedsANode`, `TestTakeoverAppliesTheReadAhead`, `clients/takeover_without_nodes_breaks_mount`, `clients/takeover_ignores_read_ahead_flag`.
