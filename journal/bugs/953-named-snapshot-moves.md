# Bug 953: the snapshot that the repair named was moved seconds later

**Found by** an independent tester (a model). The lost site owned the snapshot directory, so the snapshot was in the tree. `restore` of the printed path gave `ENOENT`.

**Cause.** The schedule moved it as soon as the repair had rebuilt that directory.

**Fix.** A snapshot that is kept for the loss of a site stays where it is.

**Options.** Printing its future path is wrong for up to a minute, and for good after `protect --clear`.

**Cost.** It is in the tree until the operator removes it.

**Test.** `TestSnapshotThatTheRepairNamesKeepsItsPath`.
