# Bug 949: `protect` and `unseal` added any tree to a full quota

**Found by** an independent tester (a model). Each unseal added 20 MiB above a limit of 1 MiB.

**Cause.** No quota refuses a scheduled snapshot, and an unseal was taken to add nothing.

**Fix.** At a limit, the owner refuses to unseal or rename a sealed tree whose name starts with a time. It decides by the name, because another shard may have the seal.

**Open.** A scheduled snapshot of an outside tree is still readable there without counting. Sealing its parent in place makes it count, and is not refused.

**Cost.** A manual snapshot with such a name is refused too.

**Test.** `TestScheduledSnapshotBecomesNoOrdinaryTreeAtAQuota`.
