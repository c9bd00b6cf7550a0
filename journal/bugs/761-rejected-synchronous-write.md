# Bug 761: an `O_DSYNC` append that failed with `ENOSPC` was saved later

**Found by** the independent tester of the core (a model). The repeated append duplicated its record, and `ftruncate` could not remove the first copy.

**Cause.** Such a write was a buffered write and an `fsync`, which keeps a rejected buffer for another attempt. `fallocate` and the Go client had the same code.

**Fix.** A synchronous change first commits the earlier writes, so it is alone in the buffer, which is dropped if its commit is rejected. The descriptor stays usable.
If a concurrent change has joined it, or another mount's recall commits it, the buffer is discarded and its descriptors fail, as after any loss.
After a refusal the outcome is unknown, and the bytes are kept as before.

**Cost.** One more commit for a synchronous write that follows unsaved writes; not measured.

**Unchanged.** A read on the same mount can see the bytes during the call. `ftruncate` gives `ENOSPC` while earlier successful writes cannot be saved.

**Tests** (Linux 7.3.0-fc-v892): `synchronouschange_test.go`; `history/append_that_fails_with_enospc_is_saved`.
