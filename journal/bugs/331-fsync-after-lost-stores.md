# 331: `fsync` succeeded although stores had been discarded after a `close`

**Found by** the independent tester of the core (a model): a store, a cut, a refused `close`, and a successful `fsync` of a new descriptor, with the old bytes in the file. It is [312](312-fsync-after-refused-close.md) for mappings.

**Cause.** A loss of stores failed only the handles that were open, and no application could reach those any more.

**Fix.** With [321](321-stores-after-munmap.md), the stores of that script reach the buffer and are saved. A pause still showed the cause, with a mapping that had outlived its descriptor (Linux 7.3.0-fc-v793).
The next `fsync` of the file now reports a loss of stores if they have made a `close` fail, or if a handle ends without having reported it.

**Cost.** As for 312, a program that saves the file again gets that `EIO` once.

**Tests.** `TestSyncReportsStoresWhoseLossNoCloseHasReported`, `fsync_misses_stores_lost_after_refused_close.py` and `fsync_misses_stores_lost_after_close.py`.
