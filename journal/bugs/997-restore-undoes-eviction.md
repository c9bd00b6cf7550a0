# Bug 997: a cluster restore readmitted an evicted certificate

**Found by** an independent tester (a model).

**Cause.** Evictions were only in the site maps, which a restore rolls back with the data directories.

**Fix.** Each node copies them to a file beside its witness file, which a restore leaves alone. It refuses those certificates from its start, and adds them to the site map again.

**Options.** Refusing all certificates from before a restore would also cover new machines, but needs a new certificate on each workstation. The cluster file cannot serve, since the restore takes that of the backup.

**What remains.** If no machine that knew the eviction takes part, nothing has it. A node without the file admits the certificate until the site map has it, about a second after its site serves.

**Cost.** One small file, and a comparison twice a second.

**Test.** `TestRestoreUndoesNoEviction`.
