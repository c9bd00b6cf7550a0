# 302: `read` into a shared mapping was lost

**Found by** the independent tester of the mount (a model): up to 3,017 of 8,192 pages were zeros, although every call had succeeded.

**Cause.** A direct READ pins its destination pages, and fills them at the reply. `invalidate_inode_pages2` ignores pins, so after a drop the bytes go to pages of no file. Drops came from each
`mmap` of a direct handle, from a recall, and, with `AUTO_INVAL_DATA`, from each `stat` that saw a new `mtime`.

**Fix.** The mount asks for `EXPLICIT_INVAL_DATA`. For the other drops it copies the bytes into the caller's memory itself, reads them back, repeats what differs, and only then replies (`fusefs/mappedread.go`).
Bytes that were read back are in a dirty page of the file, so no timing is involved. It covers `read`, `pread`, `readv`, `preadv` and `preadv2`.

The reviewer's prototype parsed `/proc/TID/maps`, at 500 µs per read. `/proc/TID/pagemap` tells private memory in one `pread`, whatever the number of mappings.
A first version looked only while the mount had recorded pages. That is wrong: the drop that loses the read can also empty that record.

**Reads whose destination is unknown.** The copy needs the destination and the right to write it, which the mount lacks for AIO, io_uring, 32-bit and untraceable callers, and `O_DIRECT` on a cached handle.
A pinned page is dirty, so a write-back that follows the pin precedes each drop. The time of the pin is unknown, but it follows the same thread's previous request. So such a READ fails with `EINTR` if a file that the caller has
mapped has a write-back with a higher unique ID than that request. No write-back is read from the device between this check and the kernel's copy (`fusedev/writebacks.go`).
The reply to an asynchronous READ then locks the page, which a drop holds until its write-back is answered, so the exclusion ends when the replying thread blocks.

Callers outside the PID namespace have no thread ID. Their previous request is the `open`, or a READ of the same handle, process and offset. Two of their threads that read one range through one descriptor at once are therefore taken for one.
Before Linux 6.16 the kernel copies a page when it queues the write-back, not when the mount reads it, which leaves a race there. That kernel was not run.

| Tried or rejected | |
|---|---|
| No `ASYNC_DIO`, so that each thread waits in its call and `io_submit` shows the destination | Built. On 7.3, a short io_uring read then returned its 7 bytes again and again until the buffer was full: `fuse_direct_IO` does not advance `ki_pos`, and io_uring continues the read. |
| Delay the write-back until the READ is answered | The write-back can arrive between the pin and the READ, and the drop by `mmap` needs no other request. |
| Make the kernel repeat the read | The device rejects `ERESTARTSYS` as a result. |
| Keep a reference to each dropped page, and compare it later | Nothing tells when a pin ends, and the mapping would show the old bytes after the read has returned. |

The independent tester of the clients (a model) found that the copy failed with `EFAULT` for a mapping without `PROT_READ`. A failed copy now counts as an unknown destination.

**What remains: a direct read that another file system or mount serves.** This mount gets no request for it, and no reply prevents the drop: `fuse_file_mmap` calls `invalidate_inode_pages2` unconditionally and ignores the result,
`fuse_launder_folio` ignores an error of the write-back, and `fuse_release_user_pages` reports nothing. The write-back of a pinned page equals that of a store. Without `FOPEN_DIRECT_IO` that drop would go, but not the one of a recall.
Only refusing all writable shared mappings ends it, and SQLite's WAL mode and `fio` need those. The reviewer measured 220 wrong pages with ext4 as the source; `read_of_other_file_system_into_mapping_is_lost.py` loses all of them, with a second mount.
A second roamfs mount could make the copy, if it read `/proc` for every read. That was not built, since it doubles the time of small reads and leaves the other sources.

**Cost.** While any file of the mount that is open for reading and writing has had a page, each direct read reads `/proc`. A `pread` of 4 KiB then took 96 to 123 µs instead of 45 to 49 (three alternating runs on a loaded machine).
The replies with an unknown destination are then written one at a time, which was not measured. Such a read can get `EINTR` although its buffer is private.

**Tests.** `TestReadIntoAMappingSurvivesADropOfItsPages`, `TestNoReadIntoAMappingIsLost`, `TestDirectReadOfACachedHandleIntoAMappingIsNotLost`, `TestReadIntoAWriteOnlyMappingSucceeds`, `TestReadsSucceedBesideMappingsThatCannotBeTheirDestination`.
`asynchronous_read_into_mapping_is_lost.py` now repeats a read after `EINTR`.
