# Bug 124: a node that had missed a replacement never voted

**Found by** the independent tester of operations (a model). One node was replaced while a second was down. When the third failed and the second returned, the site had two of three intact disks and never served.

**Cause.** The fix of [bug 119](119-added-node-missed-restore.md): a node took a site map only from a peer that leads or serves. The returning node counted the voters of its old map, found no majority,
and withheld its vote, without which its peer could do neither.

**Fix.** A node that is not admitted also takes the map of a peer whose site map group has this node's present incarnation as a member, if that peer is admitted or the own map has no majority.
My first version had only the second condition, and a rebooted node that had missed `site remove` still waited for the removed site.
A node that was rebuilt after a restore has a random incarnation that no abandoned disk knows, so bug 119 stays fixed.

Rejected: letting it vote once all other sites have answered. That fails in a cut, and would let unproven copies elect before `site accept-disks`.

**Cost.** About 40 bytes per update between nodes.

**Tests.** `TestNodeThatMissedAReplacementCompletesTheMajority`, `TestRebootedNodeThatMissedASiteRemovalCompletesTheMajority`, and the script `operator/returning_node_with_old_map_never_votes`, which passes on Linux 7.3.
