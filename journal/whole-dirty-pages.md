# Whole dirty pages, without copies

## Problem

The mount found stores by comparing a page with a copy of its clean content, and dropped a file's pages at 64 MiB of copies ([308](bugs/308-large-dirty-mapping.md)).
One thread that read 128 MiB with `O_DIRECT` into a mapping lost 32 to 156 pages, which the read had pinned ([302](bugs/302-read-into-mapping.md)). Scattered accesses above 64 MiB were over 100 times slower than on ext4.

## Options

| Option | Judgement |
|---|---|
| Read the clean content from the extents of the fill's version | They must be kept against overwrite, compaction, collection and moves, which needs a new kind of reference at the owner. The read fails in a cut, as in 308, and buffered bytes have no extent. |
| Copies in a local file | It needs a local disk as large as the mappings, and a rule for when that is full. |
| A checksum per page | It tells that a page has changed, not where. |
| **No clean content** | Chosen. |

The comparison dates from before [321](bugs/321-stores-after-munmap.md) and [322](bugs/322-stores-of-paused-mount.md). Since then pages exist only under the write lease, and fail if another mount has written.
So a dirty page differs from the file only by its stores, and by this mount's own changes:

| Change | Rule |
|---|---|
| A write | It drops its pages before it returns, so a store into them counts as earlier. Its range is removed from their patches (`writeback/writes.go`). |
| An append at another offset than the kernel's | Nothing holds its pages back, so one can be filled before it returns. That fill ends the removal, and is repeated if the append overtook it. |
| A truncation | As before, it takes effect only while no page is dirty. |
| Unsaved writes are discarded | The page would bring some of them back. Its stores now fail with `EIO`; they used to survive. |
| Another mount's write after a fence | The stores fail as before. Until then a new page showed the queued stores, and would now show their old neighbours too, so it shows only patches that can still be applied. |

The first version trusted that a write drops its pages. It skipped that while a drop of all pages was in progress, which the comparison had made harmless. No existing test noticed.
`write_back_reverts_write_of_same_mount.py`, written to break the change, had writes reverted within seconds. Such a write now drops its pages too. Before Linux 6.16 a drop also does not wait for a write-back that is
already queued, so the last 256 finished writes are kept as well. That kernel was not run.

The data version of each page became one per file: the oldest since the last drop of all pages (`kernelcache/origin.go`). The mount keeps nothing per page. Reading an 8 GiB mapping raised its anonymous memory from 616 to 649 MiB.

## The limit also bounded the dirty pages

A notification writes back one page per request, and a fault maps any page that it has not reached. The first version forgot that. The test dirties a mapping at a remote site, cuts the link or pauses the mount,
and counts the cached pages when the owner's write returns, 3.0 to 3.2 s later. A page then is stale. **The old limit was too high already:** with 60 MiB, 2,400 to 10,400 pages were left in 7 of 8 runs on 3 loaded cores,
at 80 to 105 µs per page. Without it the kernel's own limit applies, 1% of its dirty threshold: 248 MiB on this machine.

| Tried | Result |
|---|---|
| 32 notifications in parallel | 1.5 times faster, with half of the processors idle. After 200 ms the watchdog joins, and its relay is one thread. Removed. |
| `syncfs` on a placeholder directory beside the drop | 15,000 pages in 0.2 s, in requests of 1 MiB. A running writer dirties them again until it meets a dropped page, so it is repeated every 10 ms. |
| A new open for each repetition, and the watchdog at its usual time | 90 to 120 MiB left up to 5,800 pages. The open waited 0.7 s behind the write-backs, and `syncfs` then returned in 0.1 ms without effect: probably because `fuse_writepages` skips such a write-back while the watchdog's 2,048 notifications take all background requests. The directory now stays open, and a running mount postpones the watchdog. |
| The same in the watchdog | Not built: the open needs the paused mount, and a descriptor that stays open keeps the mount busy. |
| Only the watchdog starts 1 s earlier | In a cut, 160 MiB still left 7,256 pages: write-backs wait for their upload until the drop is urgent. |
| **Above 16 MiB of pages, both start 1 s earlier** | Chosen, with `syncfs`. At a threshold of 32 MiB, a writer of 30 MiB left over 3,000 pages. |
| The kernel's limit at 256 MiB, by `max_bytes` | Chosen, for machines with more memory. Lower values were not tried; 128 MiB of scattered stores must fit below its throttling threshold. |

With a writer that keeps storing, one run each, no page with bytes was left:

| | Size | Duration of the drop | Time to spare |
|---|---|---|---|
| Cut | 15 MiB; 90 to 200 MiB | 0.24 s; 0.10 to 0.49 s | 0.5 s; 0.9 to 1.3 s |
| Pause | 15, 30, 60, 90 MiB | 0.45, 0.69, 1.46, 1.88 s | 0.44, 1.17, 0.43, 0.05 s |
| Pause, above the kernel's background threshold | 120 and 160 MiB | 0.8 to 0.9 s | 0.7 to 1.0 s |

This is a margin and no proof, and for a paused mount with about 100 MiB of dirty pages it was too small until [the watchdog used fewer threads](bugs/311-dirty-pages-of-a-paused-mount.md).

## What else drops mapped pages

| Trigger | State |
|---|---|
| Compaction, and its request to release the lease, 10 s after an overwrite | Deferred for 10 minutes per lease (`shard/mappedlease.go`). The lease keeps all its extents, so that cannot be unlimited. An end needs a commit that renews the fence, and a rewrite that recalls nothing. |
| An automatic move | Deferred like a compaction (`TestAutomaticMoveWaitsForAMapping`), so each commit of such a file can cross the WAN for 10 minutes. A move that was staged before the first page is not stopped. |
| The command `move`, and the move to the site that commits a file's first extents | Remain. Without the latter, those extents would cross the WAN. |
| A shard or site cache with 524,288 leases recalls the oldest | Remains. |
| The mount's metadata cache | It evicts the least recently used, and each check of the lease, every 2 s, is a use. |
| A late renewal, or the watchdog | Remain: the pages would be stale. |
| The commit timer, and the limit of queued patches | They drop nothing. |

Keeping the pages through a recall of only the read lease would end the first three. But a fence is safe at any time only because it recalls that lease.

## Gains and costs

Three alternating runs on 3 cores of a loaded machine, except the first two rows, which have one run before and two after.

| | Before | After |
|---|---|---|
| Scattered stores into 128 MiB, at the owner and at another site | 5,500 and 5,000 a second | 75,000 to 112,000, and 78,000 to 101,000 |
| Scattered loads from 128 MiB that is open for writing | 5,200 and 3,800 a second | 426,000 to 447,000, and 278,000 to 310,000 |
| Fill 256 MiB through a mapping, `msync`, `close` | 7.2 to 8.9 s | 1.4 to 1.5 s |
| One store and `msync` | 3.0 to 5.7 ms | 3.4 to 5.4 ms |
| `pwrite` of 4 KiB | 62 to 76 µs | 65 to 72 µs |

One stored byte now saves its whole page, and a dirty page without a change is saved too. A large mapping loses its pages when a renewal is 1 s late instead of 2 s, so at a round trip of about 1 s it keeps only 16 MiB.
Dropping clean pages also takes time, for any mapping. That was not measured.

**Tests.** `TestLargeMappingKeepsItsPages`, `direct_read_into_large_mapping_is_lost.py`, `TestWriteBackRevertsNoWriteAndLosesNoStore`, `TestLargeMappingIsWrittenBackInBatchesAndEarly`, `TestCompactionWaitsForAMappingButNotForGood`.
