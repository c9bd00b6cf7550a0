# 321: stores arrived after `munmap` had returned

**Found by** the independent tester of the clients (a model), with no fault: another site read zeros after `munmap`, or its later save was replaced by the stores. The program had closed its descriptor before it stored, as a linker does.

**Cause.** A write-back was answered before its stores were applied whenever any drop of the file's pages was in progress, since a recall may wait for that drop and the write lease for the recall. `munmap` then found no dirty page.
Of 144 such answers in one run, 102 had no recall: 101 were for the mount's own lookup of the size.

**First fix.** The early answer now needs a recall, a write of this mount, or the end of the lease. A write waits for those stores itself. `stores_are_stale_after_munmap.py` passes.

**What remained.** A real recall, which a move also sends. `unmapped_stores_overwrite_later_save.py` still lost 5 to 15 of about 700 saves, and none of 844 with its directory held.
The recall must drop the page, the drop needs the answer, and the stores cannot get the write lease before the recall ends. `fuse_vma_close` waits only for pages under write-back, and the RELEASE that follows is asynchronous, so nothing can delay `munmap` after that.

| Not built | |
|---|---|
| Acquire the write lease ahead of the recalling mutation, before the acknowledgement | Two mounts with dirty pages would wait for each other. |
| Acknowledge the recall, and leave one write-back unanswered to delay `munmap` | `filemap_splice_read` serves a locked page. A page past the end of file needs the marker first, which would turn padding into data. |
| Cancel a move whose file has a waiting writer | It covers only moves, and the request can arrive after the acknowledgement. |
| Let the other mount's bytes win where they differ from the page's clean content | A later save that repeats some of the old bytes would become a mixture of both. |

**Fix.** The pages of a file that is open for reading and writing are filled only under the write lease (`volume/storelease.go`). `close` and the idle timer keep that lease.
A release on request first serves the waiting page faults, drops the pages and applies their stores. An early answer is then harmless, since every other mount waits for that release. For a fence, see [322](322-stores-of-paused-mount.md).
`recalled_stores_overwrite_later_save.py` lost 35 of 714 saves before, and none after (Linux 7.3.0-fc-v892).

A recall used to serve page faults under the recalled lease, so that a lookup or a truncation behind them could end. It now leaves such a lookup behind, and a truncation without the write lease sets the marker, so that it waits for no page.
A first version did that only after the file's first fill, and `ftruncate_gives_mapping_sigbus.py` got `EIO` in one of two runs. If the very first fault arrives between the truncation's reply and the kernel's drop, and a recall then waits 250 ms for it,
the page is still filled without the lease. The check of 322 then fails its stores if another mount writes first.

**Cost.** The first page fault takes a round trip to the owner and a log entry, also for a reader with `O_RDWR`. Each `stat` at another mount drops the pages. The file moves by itself only to the mapping site.
Other mounts wait 3 s for a dead mount that has such pages, as for any writer.
Page faults take turns with the writers: with clients at three sites faulting in one file, node and link faults and a loaded machine, 21 calls of a run of 15 minutes took over 10 s, one of them 27 s (610).

**Tests.** `TestKernelWritePaths/StoresPrecedeALaterSave`, `TestUnmappingPublishesTheStoresThatAnOwnDropHasTaken`. `TestRecallDoesNotWaitForALookupThatWaitsForTheLeaseOfADirtyPage` replaces the test that required the early answer without a recall.
