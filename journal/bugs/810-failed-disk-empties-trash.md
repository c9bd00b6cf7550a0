# 810: a failed disk emptied the trash

**Found** by an independent tester, a model: `test/bugs/finds/storage/failed_disk_empties_trash.py`. One save discarded all 20 entries of an empty site.

**Cause.** A node without an online disk refused each put for lack of space, and discarded until the put fitted. Nothing checked that a discard frees space there.

**Fix.** A node discards only for a measured lack, and only entries that free space on it: [trash-space.md](../trash-space.md). A node without a disk no longer sets the site's capacity for moves to 0, which made other sites discard entries too.

**Tests.** `TestNodeWithoutAnOnlineDiskSelectsNoTrash`, `TestRandomDiscards`.

**Cost.** Each discard takes two more rounds of requests to the shards, and one more audit.

**Open.** With all later fixes merged, `finds/storage/failed_disk_discards_full_trash --two-disks` kept 48 of 49 entries in its one run, on shared cores. It had passed before. That was not traced.
