# Bug 204: damage in the state database stayed hidden until a rebuild needed it

**Found by** the independent tester of storage (a model). With one flipped bit on node 1 the site was `healthy`. When node 2 got a new
disk, node 1 read that block for the snapshot and exited, and the shard had no leader. Following its message then lost the shard.

**Cause.** Only extents were scrubbed. Any damaged block ended the process at once, also when the group needed its vote. The remedy did not say when it is safe.

**Fix.** The node verifies every block of the state database and of both indexes after each `scrub_pause`. It reads the files, because an iterator
would be served from the block cache and skips overwritten rows. Damage that the scrubber, a compaction or a snapshot meets degrades the node, so that
another one leads. It exits as soon as no group is rebuilding a replica with only two voters. The message names the condition for moving the directory aside.

Wrong guess: that Pebble reports all corruption to its listener. It does not for a value block of a blob file, so `ScanRows` records that itself.
Pebble has no public check of a blob file, so `diskio` decodes its index block. `TestScrubFindsDamage` guards that against an upgrade.

**Second fix.** A damaged row that a request or a log entry needed still ended the process at once, and again after each restart. With another node down or
being rebuilt, the shard had no leader. The goroutine that reads such a row now blocks for good, as it does when a flush fails. The node is degraded, keeps its
log and its votes, and `status` does not count it as healthy. Damage in the extent index, and a blob file that cannot be opened, take the same path.

The first rule for the exit, "no local group has two voters and a learner", was wrong in three ways. A blocked replica applies no change of members, so its view is stale.
A third voter may be down without any change. And an emptied node needs this node's extents for longer than its vote. The node now asks the site's status each
second, and exits once every group and extent set has a sound majority without it.

The independent tester of the second fix (a model) found bugs [213](213-damaged-voter-refuses-entries.md), [214](214-remedy-of-voting-node.md),
[215](215-damaged-extent-log.md) and [216](216-remedy-discards-only-copy.md).

Damage that the start itself meets still stops the node: without its replica states it cannot vote.

**Cost.** Up to 16 MiB/s of reads per database during a pass. A damaged node runs, with a blocked shard, for as long as the site needs it.

**Tests.** `TestScrubFindsDamage`, `TestScanRowsReturnsDamage`, `TestScrubFindsDamagedIndex`, `TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt` (`EHOSTUNREACH` before the second fix), and the
script `storage/latent_state_damage_stops_site`.
