# Bug 735: at SIGTERM, a mount discarded queued stores and exited with 0

**Found by** the independent tester of the clients (a model), as a lead. It repeated in one of six rounds in which two sites stored into one file.

**Cause.** The kernel had written the pages back, and their patches still waited for the write lease when the volume was closed. That loss was logged, but `Close` did not know of it.

**Fix.** The mount waits for all queued patches before it closes the volume. `Close` returns a loss of stores that no call has reported, so the exit status shows it. Stores after the last write-back are unsaved, and still end with the mount.

**Cost.** A shutdown waits for those leases, or for their refusal.

**What failed.** Three tests on one site never had a patch in the queue, with or without a second writer.

**Tests** (Linux 7.3): `TestCloseReportsDiscardedStores`; `guards/sigterm_discards_queued_stores`, which is statistical.
