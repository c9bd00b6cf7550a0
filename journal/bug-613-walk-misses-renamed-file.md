# Bug 613: `move --wait` and `hold` missed a file that was renamed within the subtree

**Found by** the independent tester of operations (a model). A file went from a directory that the walk had not reached into one that it had listed. The command succeeded, and
the file was lost when its site was removed.

**Cause.** Both commands walked once.

**Fix.** They repeat the walk until two passes in a row list the same data versions of the same directories. Those listings were then all current at one instant. A later pass
inspects only directories and new files.

**What remains.** A subtree that keeps changing never gives two equal passes, so the walk ends after eight. It then misses only a file that was renamed past it in each of the eight.
Failing instead would make `hold` fail on every shot that is being rendered. An exact answer needs a count of renames in each directory, which was not built.

**Cost.** Each directory is inspected and listed at least once more, with `--wait` at the destination, and the mount keeps the ID of each fragment until the command ends. Not measured.

**Tests.** `TestMoveAndHoldIncludeFileRenamedWithinSubtree`, and `test/bugs/sealing/move_wait_misses_renamed_file.py`, also with `--hold`.
