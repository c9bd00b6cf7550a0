# Stores into shared mappings

## Problems

The kernel writes back whole pages. A page with one stored byte therefore reverted another site's saved write to its other bytes.
That needed no fault: the recall made the kernel write the page back, the write-back waited for the write lease, the recall timed out,
and the page was written after the other site's commit.

A failed write-back sets an error on the inode's mapping, which the next caller of `filemap_check_errors` takes. That was a reader on
another descriptor, and the storer's `fsync` and `close` then succeeded.

## Which bytes were stored

[whole-dirty-pages.md](whole-dirty-pages.md) has replaced this design.

Only the difference from the page's clean content is written. The kernel reports neither `mmap` nor a store, but `fuse_file_mmap` drops
the file's pages for a direct handle. So it suffices to record the fills of files that are open for reading and writing.

| Option | |
|---|---|
| Keep the inode of each fill | Its extents can be freed, and the buffer changes in place. |
| Copy each page, and drop the kernel's pages at a limit | A database that is larger than the limit would lose its page cache. |
| A checksum per page, and copies of the latest 16,384 contents | Chosen. Without a copy the page is read again: no other mount can change it before the recall has dropped it. If the lease has expired and the checksum differs, the store is reported as lost. |

At two million checksums the kernel must drop the pages of the largest file. A slice for each run of changed bytes would give
random data 16 slices per page, so the changed range is read and rewritten under the write lease.

## When they are applied

A write-back waits for its patch, so that `munmap` still publishes stores, but returns as soon as a notification about the file's pages
is in progress. The patch stays in a queue. Page fills overlay the queue, because a fill that waited would block the same notification.
All other calls on the file wait for it. A refused patch is retried each second until its handle ends.

## Who learns of a loss

A write-back names the handle that was mapped last, not the one that stored. A second mapping can store into a cached page without any
request, so the handles of fills do not identify it either. Each handle that is open for reading and writing fails, and the kernel is never told.

## Cost

One run each on a loaded machine:

| | Before | After |
|---|---|---|
| Overwrite 32 MiB through a mapping, `msync`, `close` | 0.20 s | 0.41 s |
| The same for 256 MiB | 1.07 s | 2.17 s |
| The owner's write while a remote mapping has 512 dirty pages | 0.67 s, and reverted | 0.21 s |
| Stores of 512 pages that are saved after a cut with a refused `fsync` | 0 | 512 |
