# Bug 943: snapshots dropped an unreachable sealed tree without an omission

**Found by** an independent tester (a model). Its name started with a time. The snapshots counted as complete, and those with the tree expired.

**Cause.** An unreachable root with such a name was taken to be a scheduled snapshot.

**Fix.** From format 5 that holds only if the schedule or a copy has shown its mark, or if it has the shard and the exact name of the policy's own snapshots. Any other is an omission.

**Options.** Asking whether the previous snapshot has the tree fails at the second snapshot of the outage. Failing in format 4 would stop the snapshots of a tree that has left its site.

**Cost.** An unreachable snapshot of another policy inside the tree makes the snapshots partial during the outage.

**Test.** `TestOnlyScheduledSnapshotsAreLeftOutWithoutAnOmission`.
