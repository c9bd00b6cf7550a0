# Bug 947: the repair named no snapshot of format 4

**Found by** an independent tester (a model). The site was lost between `upgrade finalize` and the next snapshot. The right one was kept.

**Cause.** Such a snapshot records no removals, and a removal has no time.

**Fix.** The repair lists the last one under a label that asks for a check of its time, unless a later whole one precedes the removal. `status` names it too.

**Cost.** None.

**Test.** `TestRepairNamesASnapshotOfFormat4`.
