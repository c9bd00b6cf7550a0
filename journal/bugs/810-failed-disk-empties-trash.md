# 810: a failed disk emptied the trash

**Found** by an independent tester, a model: `test/bugs/finds/storage/failed_disk_empties_trash.py`. One save discarded all 20 entries of an empty site.

**Cause.** A node without an online disk refused each put for lack of space, and discarded until the put fitted. Nothing checked that a discard frees space there.

**Fix.** A node discards only for a measured lack, and only entries that free space on it: [trash-space.md](../trash-space.md). A node without a disk no longer sets the site's capacity for moves to 0, which made other sites discard entries too.

**Tests.** `TestNodeWithoutAnOnlineDiskSelectsNoTrash`, `TestRandomDiscards`.

**Cost.** Each discard takes two more rounds of requests to the shards, and one more audit.

**A second cause.** `finds/storage/failed_disk_discards_full_trash --two-disks` still lost 1 of 49 entries in one of four runs. The log showed a healthy node that lacked 2.5 MB: the planner's copies for the offline disks
may leave 10% available, and a node discards below 12%. While a disk may return, those copies now leave 16% on a node with that much trash (`TestCopiesForAnOfflineDiskStopShortOfTheDiscards`).
With only that, one of six runs lost 5 entries. The failed node had repaired the second disk's replicas onto the first, which had returned, and so no longer counted that disk as awaited. It now does while it is offline
(`TestNodeAwaitsAnOfflineDiskWhoseReplicasItHasRepaired`). Eight runs with both changes lost nothing. A group that is far larger than its estimate can still cross that margin. On a fuller site, the third replica of a few more groups waits for the disk, or for `replacement_timeout`.

**A third cause.** With one failed disk, an independent tester lost 2 to 10 of 49 entries in six of ten runs on two busy cores. Concurrent repairs passed the check of the headroom together, and anti-entropy had none,
so they filled the node's other disk and discarded for more. While a disk may return, each such copy now reserves its space with a headroom of 2%, and never discards (`TestRestoreLeavesAHeadroomWhileADiskMayReturn`).
Before, three of four runs lost 4 to 14 entries. Afterwards, eleven runs with one disk and three with two lost none.
