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

**Reads that another mount serves.** That mount now makes the same copy. Reading `/proc` for every read would double the time of small ones, so a mount that can have writable mappings holds a shared lock on `/dev/fuse`,
and the others test it once per direct read (`fusedev/mappinglock.go`). The lock precedes the first page, and so each pin. `read_of_other_mount_into_mapping_is_lost.py` lost all 262,144 bytes before, and none after (Linux 7.3.0-fc-v793).

**What remains: a direct read that another file system serves.** The same holds for another mount's read with an unknown destination, since that mount sees no write-backs, and for mounts with different device nodes.
The reviewer measured 220 wrong pages with ext4 as the source; `read_of_other_file_system_into_mapping_is_lost.py` loses all of them. The mount of the mapped file can neither prevent nor notice that:

- In Linux 6.12.124, `fuse_file_mmap` calls `invalidate_inode_pages2` for each direct handle and ignores the result. `invalidate_complete_folio2` keeps only a dirty page, and tests no pin or reference.
  `fuse_launder_folio` has cleaned the page by then, and ignores the result of its write-back. The later `set_page_dirty_lock` on a page of no file reports nothing.
- `kernel_limits_of_mappings.py` shows it on 7.3.0-fc-v793 with a minimal server that sends no notification. An AIO read into the page succeeds and is lost, whether the write-back gets 0, `EIO` or `EAGAIN`.
  The server's READ and WRITE requests equal, byte for byte, those of a program that only stores. So any rule that reports the loss also fails that program.

| Considered | |
|---|---|
| No `FOPEN_DIRECT_IO` | It ends the drop by `mmap`, but not that of a recall, without which the mapping is stale. |
| Drop with `POSIX_FADV_DONTNEED`, which spares pinned pages | It spares mapped ones too, and only the unconditional drop unmaps the pages of other processes. |
| Look at the mapping processes during each write-back | `/proc` shows no buffer of an AIO or io_uring read, and nothing of a running thread. |
| Refuse all writable shared mappings | It ends the loss, and SQLite's WAL mode, `fio` and linkers with it. |

Since [321](321-stores-after-munmap.md), another mount's `stat` or read of the mapped file drops its pages too, so this loss has more triggers than before.

The mount's own limit of 64 MiB was a further trigger, which needed only one thread. [whole-dirty-pages.md](../whole-dirty-pages.md) removes it, and lists the others. [caller-memory.md](../caller-memory.md) has the safety of the copy.

**Cost.** While any file of any mount of the machine that is open for reading and writing has had a page, each direct read reads `/proc`. A `pread` of 4 KiB then took 96 to 123 µs instead of 45 to 49 (three alternating runs on a loaded machine).
The replies with an unknown destination are then written one at a time, which was not measured. Such a read can get `EINTR` although its buffer is private.
Otherwise each direct read takes one more system call.

**Tests.** `TestReadIntoAMappingOfAnotherMountIsNotLost`, `TestReadIntoAMappingSurvivesADropOfItsPages`, `TestNoReadIntoAMappingIsLost`, `TestDirectReadOfACachedHandleIntoAMappingIsNotLost`, `TestReadIntoAWriteOnlyMappingSucceeds`, `TestReadsSucceedBesideMappingsThatCannotBeTheirDestination`.
`asynchronous_read_into_mapping_is_lost.py` now repeats a read after `EINTR`.

## An attempt to report the loss

The proof above assumes that the mount sees only requests. A prototype also inspected the file's last four openers in `/proc` at each write-back, and reported a loss of stores if a condition held. It was not kept.
Each cell counts 25 runs with `pread` of 256 KiB from ext4 with `O_DIRECT` (Linux 7.3.0-fc-v892, shared cores). Only the first program loses bytes without the prototype: in 22 and 19 of 25 runs.

| Condition | Read into the mapping beside an `mmap` | False `EIO`: read into private memory, copy, `msync` | False `EIO`: such a read beside `msync` | False `EIO`: read into the mapping beside `msync` |
|---|---|---|---|---|
| An opener has a readable `O_DIRECT` descriptor of another device | 25 errors | 25 | 25 | 25 |
| And a thread waits in a read of it | 25 errors | 0 | 18 | 25 |
| And its buffer is in the mapping | 22 errors, 1 silent loss | 0 | 0 | 20 |
| And the mount is dropping pages, or a thread is in `mmap` | 21 errors, no silent loss | 0 | 0 | 0 |

The last condition was accurate here, but:

- Every program pays for it. An unlock with 4 MiB of dirty pages and 64 idle threads took 1.08 s instead of 0.09 s. The drop at the end of a lease has no such time, so that would bring back stale pages (311).
  One inspection for each drop would be cheaper, but no request tells where the drop of an `mmap` begins. That was not built.
- It cannot see AIO, io_uring, a read that ends before the inspection, or a source that reads directly without `O_DIRECT`. `read_of_other_file_system_into_mapping_is_lost.py` still lost all bytes without an error.
- Where `/proc/PID/maps` needs `mmap_lock`, the `mmap` holds that until the write-back is answered. No such kernel was run.
