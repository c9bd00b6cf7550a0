# Bug 737: after a single save, a shot sometimes never moved

**Found by** `TestWorkMovesTheShotButNotItsLibraryOrSharedParent`, which timed out in about one of eight runs on loaded cores.

**Cause.** A write makes its directory a work tree at the next usage report, from the cached path. A trace showed that path to be empty at that report in both failed runs that were read.
Later reads then counted as those of a library. Why the directories were not cached was not traced.

**Fix.** Such a write is resolved again at each of the next 20 reports. The test then passed 60 of 60 runs under the same load (Linux 7.3). The cost is one map entry per written directory and report.

**Test:** `TestWriteInAnUncachedDirectoryStartsItsWorkTree`.
