# Bug 119: a node that was added after a backup spread its abandoned site map

**Found by** the independent tester of operations (a model). The node was down during the restore, and booted later. When another node was rebuilt, the whole site
adopted the abandoned map, which removed a live site or node for good.

**Cause.** The restored nodes have no record of the added node, so it does not yield to them as in [bug 103](103-missed-restore.md). A rebuilt node has no records and a higher incarnation, so it agrees with
both histories. It confirmed the abandoned disk, and took the map with the higher version.

**Fix.**

- While a peer conflicts with a node, only a disk that the node has known before confirms it.
- A node takes a site map only from a peer that serves or leads the site map group. That also holds once all restored disks have been replaced, when no peer conflicts any more.

Rejected: rebuilding the added node. It sees the same if the first nodes were reverted with their witness files, and its disk is then the current one. A list of ancestors
in the map does not help either: the restored map is an ancestor of the abandoned one.

A restored node that reboots still obeys the added node's objection, for the same reason. It is rebuilt if its shards have leaders, and otherwise `status` names the added node.

**Cost.** The operator must empty the added node. A node whose map is behind gets a newer one only after an election, which caused [bug 124](124-returning-node-never-votes.md).

**Tests.** `TestAddedNodeThatMissedARestoreKeepsItsMapToItself`, and the script `operator/added_node_that_missed_restore_spreads_its_map`.
