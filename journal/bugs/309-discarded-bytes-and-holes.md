# 309: `cp` copied discarded bytes or zeros, and a write-back reverted `futimens`

**Found by** the independent tester of the mount (a model).

| Cause | Fix | Test |
|---|---|---|
| A buffer that was discarded after `ENOSPC` stayed in the page cache, since the data version does not change. | The discard invalidates the file. A closed file with unsaved pages drops them at its next open. The wait ends after 2 s, because a truncation can be waiting for the caller. | `TestDiscardedBytesAreInvalidated`, `TestDiscardedStoresOfAClosedFileAreDroppedAtItsNextOpen` |
| The kernel writes no dirty page back before LSEEK or GETATTR, so a store into a hole was reported as a hole, and `tar` saw no blocks. | A file that may have stores is reported as dense. Writing its pages back instead would drop them, a trigger of bug 302. | `TestHoleWithAStoreIsReportedAsData` |
| Nor before a SETATTR of times. | The mount drops the pages first. | `TestStoresAreWrittenBackBeforeAChangeOfTimes` |

**Cost.** While a file is open for reading and writing and has had a page, its copies are not sparse, and each `stat` of it reaches the mount. Not measured.
