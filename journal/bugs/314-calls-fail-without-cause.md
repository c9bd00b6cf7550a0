# 314: calls fail with no cause (partly fixed)

**Found by** the independent testers of histories, of the mount and of known bugs (models).

| Case | Cause | Result | Test |
|---|---|---|---|
| An append repeats an old `EIO` | A failed part of a call was remembered for 1 s, by thread and offset. | Fixed: the handle remembers it until its next write, and only if another part can follow. | `TestAppendOnANewDescriptorDoesNotRepeatAnEarlierFailure` |
| A page fault is refused after a heal | It counted as a repetition of the refused one. | Fixed: not once the file has a lease. | `TestRepeatedPageFaultIsRefusedWithoutARequestUntilTheFileHasALease` |
| `io_submit` gives `EAGAIN` | Flags of writes to other files counted. | Fixed: only this file's count. | The second case of `plain_write_fails_without_fault.py` |
| `sendfile` is refused after a pause | Its READ holds the page that a lookup is going to zero. | The READ must still fail. It gives `EINTR`, which most programs repeat, instead of an errno that names a cut. A page fault still gets `SIGBUS`. | `TestPageThatALookupWillDiscardIsNotFilledForStores` |
| A store gets `SIGBUS` while other mounts change the file's size | A regression of 321, found by the fixer with mapped stores in the workload `mixed`. The lookup that restores the size for `O_APPEND` waited for a READ, which waited for the write lease and so for a recall. That left the lookup behind, and the READ had to fail. | Fixed once the file has had a page: that lookup then needs the write lease. Until this mount's next write, an append's position can therefore be the marker (310). For other lookups, see [336](336-sigbus-beside-appends.md). | `TestSizeOfAFileWithStoresIsRestoredOnlyUnderTheWriteLease` |
| An asynchronous read gives `EINTR` beside a mapping | Its destination may be a page that was just written back (302). | Tried and failed. io_uring repeats a read after `EAGAIN`, but on 7.3.0-fc-v793 only once, and from a worker thread with no earlier request, so the repetition failed too. AIO repeats nothing. | |
| A truncation gives `EINTR` beside a mapping | A page became dirty after its probe (303). | Not fixed. The kernel sends no write-back until the reply, the recall needs one, and only `truncate` of a path is repeated after `ESTALE`. | |
| A new descriptor gets `EIO` long after a loss of stores | Inferred from the logs of `mixed`: the kernel writes back through a handle that has failed for good, and that counts as a new loss. | Not tried. It ends when the old descriptors are closed and unmapped. | |
| `pwrite` gives `EINTR`, or io_uring `EAGAIN` | It may be an overtaken `RWF_APPEND`. | Not fixed; see bug 305. | |
| `SEEK_END` fails after `umount -l` | The mount looks up names through its mount point. | Fixed for a mount by root: it uses a clone from `open_tree`. That keeps the connection alive, so it is closed 50 ms after the last file. A descriptor of the root itself would make `umount` fail after a `close`, whose RELEASE is asynchronous. Without that clone, the mount walks up from the working directory of any process in it. The error remains if there is neither: a file leads to no directory, and without root only a descriptor, which makes the mount busy, outlasts the unmount. | `TestSeekToTheEndFollowsARemoteChangeAfterALazyUnmount`, `TestSeekToTheEndWorksOnAFileThatWasOpenedAfterALazyUnmount` |
| A cached read gives `EIO` beside its own mount's truncations | The notification with which a `read` or `stat` raises the size was delayed until after the truncation's reply. The kernel ignores each lower size while the truncation waits for the READ. | Fixed in part. The reply waits for those notifications, for at most 250 ms, since one can be waiting for a READ. It does not wait if it holds that READ itself: the independent tester of this fix (a model) found that this stalled one truncation in three to five (`truncation_stalls_beside_stat_and_mapping.py`). A `stat` that the truncation has overtaken is repeated. With eight copies on four busy cores, 2 of 48 runs had such a READ before, and 0 of 360 after (7.3.0-fc-v892). By the code, an overtaken `open` can still send the old size. It cannot fetch again, and delaying its notification would expose padding (313). | `TestOpenDescriptorsSeeLocalRewrites`, `TestTruncationWaitsForANotificationOfTheOldSize`, `TestStatThatATruncationHasOvertakenIsRepeated` |
| A killed mount may not exit | | Not tried. | |

## A page fault was still refused after a heal

**Found by** the fixer of 339: under load, `page_fault_refused_after_heal.py` failed 3 of 8 runs (Linux 7.3.0-fc-v892). A trace showed that the fault counted as a repetition, since the successful `pread` had left no lease.

**Fix.** A direct read of the same thread ends the series. It costs each such read one lock, which was not measured. Without such a read or a lease, up to two further faults can still be refused.

The history of bug 002 showed two more errors on a heavily loaded machine with Linux 7.3.0, each once. `copy_file_range` gave `EINTR` during a node's pause. An AIO write at offset 0 gave `EAGAIN`
although no other mount's change overlapped it; probably 0 was still a former size, because a lock barrier had not finished. Neither was traced. In a later run with that `EAGAIN`,
another mount's truncation had returned 11 ms before the write, and an append of the same mount overlapped it. That script accepts at most two such errors as an expected failure.
