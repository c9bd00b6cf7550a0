# 321: stores arrived after `munmap` had returned (partly fixed)

**Found by** the independent tester of the clients (a model), with no fault: another site read zeros after `munmap`, or its later save was replaced by the stores. The program had closed its descriptor before it stored, as a linker does.

**Cause.** A write-back was answered before its stores were applied whenever any drop of the file's pages was in progress, since a recall may wait for that drop and the write lease for the recall. `munmap` then found no dirty page.
Of 144 such answers in one run, 102 had no recall: 101 were for the mount's own lookup of the size.

**Fix.** The early answer now needs a recall, a write of this mount, or the end of the lease. A write waits for those stores itself. `stores_are_stale_after_munmap.py` passes.

**What remains.** A real recall, which a move also sends. `unmapped_stores_overwrite_later_save.py` still loses 5 to 15 of about 700 saves, and none of 844 with its directory held.
The recall must drop the page, the drop needs the answer, and the stores cannot get the write lease before the recall ends. `fuse_vma_close` waits only for pages under write-back, and the RELEASE that follows is asynchronous, so nothing can delay `munmap` after that.

| Not built | |
|---|---|
| Fill the pages of a file that is open for reading and writing only under the write lease, and drop them before each release | This would end the bug. But each `stat` at another mount would drop those pages, readers with `O_RDWR` would pass the lease around, and their files could not move. It needs a new order of release in `volume`. |
| Cancel a move whose file has a waiting writer | It covers only moves, and the request can arrive after the acknowledgement. |
| Let the other mount's bytes win where they differ from the page's clean content | A later save that repeats some of the old bytes would become a mixture of both. |

**Cost.** A drop that no recall has caused waits for the write lease. Not measured.

**Tests.** `TestUnmappingPublishesTheStoresThatAnOwnDropHasTaken`. `TestRecallDoesNotWaitForALookupThatWaitsForTheLeaseOfADirtyPage` replaces the test that required the early answer without a recall.
