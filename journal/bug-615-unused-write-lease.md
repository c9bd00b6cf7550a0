# Bug 615: a refused write left a write lease that blocked moves

**Found by** the independent tester of the core (a model). A cut lost the reply to an `AcquireWrite`. After the heal, `move --wait` to a third site failed with `EBUSY`.

**Cause.** The mount never learned of the lease, so it did not release it. A move only probed whether the writer was alive.

**Fix.** A move command asks a writer outside the destination to release, without a fence. A mount does that also for a lease that it never adopted. This covers a refused create
too, where the mount does not even know the file. Automatic moves do not ask, so they still leave a file with its writer; any other mount's use of the file ends the lease.

**Cost.** A move command makes the writers of open files commit, and then moves those files.

**Wrong guess.** The first test passed without the fix: its file had a mostly dead extent, and the compaction asked for the release.

**Tests.** `TestMoveCommandEndsUnusedWriteLease`, and `test/bugs/history/refused_write_leaves_write_lease.py`.

The independent tester of this fix (a model) showed that a writer which keeps appending at another site still makes `move --wait` fail with `EBUSY` after a minute.
