# Bug 613: `move --wait` and `hold` missed a file that was renamed within the subtree

**Found by** the independent tester of operations (a model). A file went from a directory that the walk had not reached into one that it had listed. The command succeeded, and
the file was lost when its site was removed.

**Cause.** Both commands walked once.

**Fix.** They repeat the walk until two passes in a row list the same data versions of the same directories. Those listings were then all current at one instant. A later pass
inspects only directories and new files.

**What that left.** A subtree that keeps changing never gives two equal passes, so the walk ended after eight with a success that was a guess. Failing whenever the passes differ would make `hold` fail on
every shot that is being rendered.

**The second fix.** A directory records the data version of its latest *relink*: a rename from or to another directory, a hard link to a file that has no name in it yet, or the removal of a subdirectory. Creates, removals of files and renames within it are none.
The command succeeds only if, in some pass, each directory that it found was listed and had the relink version of the previous pass, or 0 if it is new. Otherwise it fails with `EBUSY`, and `hold` restores the previous holds.

Take an instant between those two passes, and a path from the root at that instant. No entry of it can have left its directory before the second listing, so that pass has checked each directory of the path. None has
arrived since the first listing either, so the first pass found each fragment of the path, unless that was created later. A count of arrivals alone is not enough: a file can pass through a directory that is created and removed between two listings.

A subtree in which programs keep renaming between directories, faster than a pass, cannot be held or moved with `--wait`. `move` without it still starts the moves and promises nothing.

**Cost.** Each directory is inspected and listed at least once more, with `--wait` at the destination, and the mount keeps the ID of each fragment until the command ends. Not measured.

**Tests.** `TestMoveAndHoldIncludeFileRenamedWithinSubtree`, `TestWalkFailsOnlyIfRenamesCanHideAFile`, and `test/bugs/sealing/move_wait_misses_renamed_file.py`, also with `--hold`.
