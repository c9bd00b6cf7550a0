# Bug 204: damage in the state database stayed hidden until a rebuild needed it

**Found by** the independent tester of storage (a model). With one flipped bit on node 1 the site was `healthy`. When node 2 got a new
disk, node 1 read that block for the snapshot and exited, and the shard had no leader. Following its message then lost the shard.

**Cause.** Only extents were scrubbed. Any damaged block ended the process at once, also when the group needed its vote. The remedy did not say when it is safe.

**Fix.** The node verifies every block of the state database and of both indexes after each `scrub_pause`. It reads the files, because an iterator
would be served from the block cache and skips overwritten rows. Damage that the scrubber, a compaction or a snapshot meets degrades the node, so that
another one leads. It exits as soon as no group is rebuilding a replica with only two voters. The message names the condition for moving the directory aside.

Wrong guess: that Pebble reports all corruption to its listener. It does not for a value block of a blob file, so `ScanRows` records that itself.
Pebble has no public check of a blob file, so `diskio` decodes its index block. `TestScrubFindsDamage` guards that against an upgrade.

**Remains.** A damaged row that a request or a log entry needs still ends the process at once. A restart lets the node vote again.

**Cost.** Up to 16 MiB/s of reads per database during a pass.

**Tests.** `TestScrubFindsDamage`, `TestScanRowsReturnsDamage`, `TestScrubFindsDamagedIndex`, and the script `storage/latent_state_damage_stops_site`.
