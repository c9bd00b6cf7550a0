# 963: a failed disk whose replicas had been copied blocked a rebuild

**Found** by an independent tester, a model, in the fix of 802: `test/bugs/finds/storage/repaired_disk_blocks_rebuild.py`. No release has it.

**Cause.** A failed disk keeps its open segments. Each later start took them for unreplayed, and then needed the logs of both other voters, even of a dead one.

**Fix.** A row records the last segment of an offline disk whose replay would add no needed replica. It is written when the disk fails in a running process, and when the node has copied
the logs of the other voters of all its groups. A later attachment writes to later segments, so the row needs no deletion, not even by a program that ignores it.

**Tests.** `TestFailedDiskNeedsNoReplayUntilItReturns` and `TestCopiedLogsReplaceTheReplayAfterARestart`.

**Cost.** One row for each offline disk.
