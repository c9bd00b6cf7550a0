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

**Third fix.** The independent tester of the second fix (a model) found three gaps, each with one damaged node and another that was down or emptied:

| It showed | Cause | Fix |
|---|---|---|
| After 64 MiB of log entries, saves hung without a refusal, and the emptied node could not join. | A follower refuses entries beyond that backlog, and still answers heartbeats. | On a damaged node the limit is 1 GiB per group. At that limit the node exits, so calls are refused. |
| `status` advised to move the directory aside while the site needed the node. | The remedy's condition held because of that node's own vote. | A running node says to keep it running. The remedy requires that it has exited. |
| A rebuild never ended, and the damaged node waited for it. | A catch-up reads both other voters' extent logs, and one had a damaged block. | The store lists such a log from its replica rows, which have the same sequence numbers. |

With 1.2 GB of saves while the other node was down, the damaged node exited after 17,838 of them, the writers were refused, and saves worked again when that node returned with its disk (one run).
If it returns empty after that point, and a log entry needs the damaged row, the shard has lost two of its three replicas and stays unavailable. That is beyond the one machine that the brief covers.

Not built: a blocked replica that drops its entries from memory, which would need no limit. The Raft library reads unapplied entries when it campaigns or applies, and panics if they are gone.

Damage that the start itself meets still stops the node: without its replica states it cannot vote.

**Cost.** Up to 16 MiB/s of reads per database during a pass. A damaged node runs, with a blocked shard, for as long as the site needs it. That shard takes up to 1 GiB of memory, and keeps the node's log from being trimmed.
A damaged extent log costs a scan of the index for each poll that reaches its end.

**Tests.** `TestScrubFindsDamage`, `TestScanRowsReturnsDamage`, `TestScrubFindsDamagedIndex`, `TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt` (`EHOSTUNREACH` before the second fix), `TestDamagedLogIsListedFromTheReplicaRows`, and the
scripts `storage/latent_state_damage_stops_site`, `storage/damaged_voter_blocks_shard`, `storage/remedy_of_voting_node_stops_site` and `storage/damaged_index_blocks_rebuild`.
