# 302: `read` into a shared mapping was lost

**Found by** the independent tester of the mount (a model): up to 3,017 of 8,192 pages were zeros, although every call had succeeded.

**Cause.** A direct READ pins its destination pages, and fills them at the reply. `invalidate_inode_pages2` ignores pins, so after a drop the bytes go to pages of no file. Drops came from each
`mmap` of a direct handle, from a recall, and, with `AUTO_INVAL_DATA`, from each `stat` that saw a new `mtime`.

**Fix.** The mount asks for `EXPLICIT_INVAL_DATA`. For the other drops it copies the bytes into the caller's memory itself, reads them back, repeats what differs, and only then replies (`fusefs/mappedread.go`).
Bytes that were read back are in a dirty page of the file, so no timing is involved. It covers `read`, `pread`, `readv`, `preadv` and `preadv2`.

The reviewer's prototype parsed `/proc/TID/maps`, at 500 µs per read. `/proc/TID/pagemap` tells private memory in one `pread`, whatever the number of mappings.
A first version looked only while the mount had recorded pages. That is wrong: the drop that loses the read can also empty that record.

**What remains.** The mount must know the destination and be allowed to write it. It cannot for AIO and io_uring, for 32-bit programs, for a caller that it may not trace, or for a read
that another file system or mount serves, such as `O_DIRECT` from ext4. No reply can prevent the drop: `fuse_file_mmap` calls `invalidate_inode_pages2` unconditionally, sends no request
for a clean page and ignores the result, and `fuse_release_user_pages` reports nothing. Without `FOPEN_DIRECT_IO` that drop would go, but not the one of a recall. The reviewer measured 220 wrong pages with ext4 as the source.

**Cost.** While any file of the mount that is open for reading and writing has had a page, each direct read reads `/proc`. A `pread` of 4 KiB then took 96 to 123 µs instead of 45 to 49 (three alternating runs on a loaded machine).

**Test.** `TestReadIntoAMappingSurvivesADropOfItsPages`.
