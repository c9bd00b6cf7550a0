# Bug 615: a refused write left a write lease that blocked moves

**Found by** the independent tester of the core (a model). A cut lost the reply to an `AcquireWrite`. After the heal, `move --wait` to a third site failed with `EBUSY`.

**Cause.** The mount never learned of the lease, so it did not release it. A move only probed whether the writer was alive.

**Fix.** A move command asks a writer outside the destination to release, without a fence. A mount does that also for a lease that it never adopted. This covers a refused create
too, where the mount does not even know the file. Automatic moves do not ask, so they still leave a file with its writer; any other mount's use of the file ends the lease.

**Cost.** A move command makes the writers of open files commit, and then moves those files.

**Wrong guess.** The first test passed without the fix: its file had a mostly dead extent, and the compaction asked for the release.

**Tests.** `TestMoveCommandEndsUnusedWriteLease`, and `test/bugs/history/refused_write_leaves_write_lease.py`.

## A writer that never pauses

The independent tester of this fix (a model) showed that a writer which keeps appending at another site still made `move --wait` fail with `EBUSY` after a minute.
It takes the lease again before the release, and each commit adds an extent that the destination has not staged.

**Attempt, undone.** A move command took the write lease along, as it does that of a silent mount, and asked for no release. A log that was appended to every 10 ms then moved, but not with an `fsync` after each line (Linux 7.3.0).
And `move --wait` before a planned cut would no longer make the writers save, so the destination could fence them in the cut. That trades a cancelled move, which the brief permits, for lost writes.

**Fix.** A commanded move that finds such a writer stages the file beside it. It then queues among the file's writers. In its turn it asks for the release, stages what is new, and releases
the file ahead of other moves. The next write follows the file. The turn ends after 2 s in any case, and the release has its usual checks, so only time depends on it.

**Found on the way.** `TestFailoverInCutDelaysNoRefusal` refused a move after 5.1 s. A failed move slept for the 200 ms between retries before it answered, both before and after the failover. It now answers at once.

**Cost.** The file's writers wait once for a commit, a round trip and the handoff. A file whose lease was only idle is staged twice, the second time without bytes.

**Tests.** `TestMoveCommandMovesAFileWhoseWriterNeverPauses`, and `history/appender_blocks_move`, also with `--fsync`.

**Still open.** A lock of another site than the destination keeps its file, so that script is an expected failure with `--lock`. Renames that disturb the walk are described with bug [613](613-walk-misses-renamed-file.md).
