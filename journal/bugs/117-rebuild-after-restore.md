# Bug 117: a node that missed a restore was never rebuilt

**Found by** the independent tester of the storage fixes (a model). Its disk had been replaced after the backup, and it refused every snapshot.

**Cause.** Its abandoned replicas had higher serials than the restored groups assigned.

**Fix.** States of an earlier incarnation refuse no snapshot.

**Test.** `TestNodeWithLaterReplicasThatMissedARestoreIsRebuilt`; `operator/missed_restore_is_never_rebuilt`.

[Bug 103](103-missed-restore.md) has the shared design, the rejected options and the cost.
