# Bug 203: a flipped bit in the extent index's MANIFEST deleted replicas

**Found by** the independent tester of storage (a model). A node started normally, without 40 of its 80 extents, and nothing restored them.

**Cause.** Pebble takes an invalid MANIFEST record for the end of the file, deletes the table that it names, and replays the newer
write-ahead log. The index then had the newest counters and anti-entropy cursors, but not the rows that they cover.

**Fix.** Each update of the index already writes its counters, so the newest ones survive. The node now counts the rows at its start, and stops
with one line if they differ. A new counter, the sum of the replicas' sequence numbers, keeps lost frees from cancelling lost puts. An older
store gets it at its first start, after the other counters have been checked, so earlier damage is found too.

Rejected: verifying the MANIFEST's checksums. A torn last record is normal after a power loss, and a truncated file or a lost marker has no bad checksum.

**Cost.** The start reads the index: 3.6 s for a million extents, in one run on four cores that two clusters were using too.

**Tests.** `TestOpenDetectsTableThatManifestHasLost`, `TestOpenAddsSequenceSumToOlderFormat`, and the script `storage/damaged_index_manifest_loses_replicas`.
