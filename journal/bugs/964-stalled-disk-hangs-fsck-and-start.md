# 964, 965: a disk whose reads block stopped `fsck` and the node's start

**Found** by an independent tester, a model: `stalled_disk_hangs_fsck.py` and `unreadable_disk_blocks_start.py` in `test/bugs/finds/storage`. The scripts of 804 had blocked only writes.

**Causes.** The verification of a replica waited for its read after the disk had gone offline (964). The search for the metadata read each `--data` without a timeout (965).

**Fix.** The verification, which the scrubber uses too, abandons its read when the disk fails. The search probes all directories concurrently. After 3 s it logs the stalled
ones, and waits for them only while they may have the metadata.

**Tests.** `TestStalledReadIsAbandoned` and `TestStartDoesWithoutAStalledDataDirectory`.

**Cost.** One goroutine and one more read of the index for each verified replica on a separate disk (not measured).
