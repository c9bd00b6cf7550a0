# Bug 852: a new directory inherited a revoked default ACL

**Found by** an independent tester (a model), from a lead in the journal: 89 of 1,200 directories.

**Cause.** The leader planned a create once. A `mkdir` is a transaction, and a change of the parent could commit before its decision or between its attempts. The group and the set-group-ID bit had the same race.

**Fix.** Each attempt plans again. From format 5, a directory counts the changes of what it passes on in `inheritance_version`, and the log entry of a create requires the planned value.

**Options.** The directory's `version` would fail each create beside another one. The ACL itself as the precondition would double its bytes in the log. A lock in the leader could deadlock with the recall of buffered creates.

**Cost.** 3 bytes in the log entry of an unbuffered create, and a repeated attempt if it races with such a change.

**Tests.** `TestNewDirectoryInheritsWhatItsParentHasAtTheCommit` in the seeded simulation, and the mutant `outdated-inheritance`.
