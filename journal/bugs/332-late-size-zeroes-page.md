# 332: a store replaced a saved append with zeros

**Found by** the fixer of 321, with mapped stores and faults in the workload `mixed`: one zeroed append, and one `sendfile` with zeros, in 58,793 linearized operations (Linux 7.3.0-fc-v793).
The independent tester of the core (a model) found it too, before 321, with `link` and with `chown` beside another mount's appends.

**Cause.** A thread that stores a new size calls `truncate_pagecache`, which waits for a READ of the last page and then zeroes it beyond that size. The mount therefore lowers the size of an open file only with its own lookups, whose end it knows.
Two other replies did it too: a LOOKUP with new permissions, which the kernel must not ignore, and a LINK. If another mount extended the file while the READ waited, the new bytes were zeroed, and a write-back took those zeros for stores.
[321](321-stores-after-munmap.md) made that likely, since a READ now waits behind other writers. That the two cases of the run had this cause is inferred: each followed a remote change of permissions or ran beside such changes.

**Fix.** Both replies repeat the kernel's size, with no timeout, as that of a `chmod` does.

**What failed.** A first test passed without the fix, because the mount lets the kernel ignore a new mode until the timeout of the old one has ended.

If the mount's own lookup fails, as after an unmount, a GETATTR lowered the size instead. While the file is open with `O_RDWR`, that reply is now ignored or fails (`TestFailedLookupLetsNoReplyLowerTheSizeOfAFileWithStores`).

**Cost.** The next permission check or `stat` sends a GETATTR.

**Tests.** `TestReplyWithAnInodeZeroesNoBytesOfALaterFill`. `link_overwrites_saved_append_with_zeros.py` zeroed 292 bytes before the fix, 1,518 with `--chown`, and none after.
`link_zeroes_appended_bytes_in_mapping.py` missed 61 appends before, and none after. A second run of `mixed` had no wrong result in 60,582 operations. A script with timed calls did not hit the race.

## Under CPU load

**Found by** a run of all scripts, in which the second script had two page faults fail. With four clusters and eight busy loops on three cores, 11 of 16 runs then showed zeros (Linux 7.3.0-fc-v892). None had a failed fault; that symptom is [336](336-sigbus-beside-appends.md).

**Cause** (from the code; no trace separates the two ways). The size that the reply repeated need not be the kernel's. The kernel stores that of a LINK or SETATTR whenever its thread runs, even after a recall has set the marker. And it still has the marker while a lookup is in progress or was ignored.

**Fix.** Only the marker is harmless at any time. If a file has had pages, and is open with `O_RDWR`, contended or of uncertain size, these two requests revoke it and reply with the marker. For other files, a recall waits for the thread as for any reader of the size.
A LOOKUP lowers an uncertain size with the mount's own lookups. No run showed zeros afterwards.

One of the first 16 runs had a `link` fail with `ENOENT`, as in 408. By the code, a lookup of the size could store the count of an unlink in progress if an outdated reply preceded it, so the extra link now begins with the request.

**What remains.** [345](345-stalled-call-stores-old-size.md) has replaced that wait by an ordering, and with it the marker for uncontended files. It needs the inode's lock, which a GETATTR, LOOKUP or CREATE lacks.
If such a reply changes the size, `truncate_pagecache` follows a few instructions later, and nothing reports its end. Only preemption in the kernel or a READ in progress separates the two. The test machine has `preempt=none`, so no script shows it.

**Cost.** `link`, `chmod`, `chown` and `utimes` drop the pages of such a file. The median of `link` and `unlink` at the owner's site rose from 10 to 60 ms, in one run.

**Tests.** `TestImposedSizeIsTheMarkerIfTheKernelIsLikelyToHaveAnotherSize` and `TestLookupOfTheSizeDoesNotAnticipateAnUnlinkAfterAnOutdatedReply`.

## On a mount that cannot reach its root

`stalled_seek_zeroes_saved_append.py` unmounts a mount without a clone lazily, and stalls a `SEEK_END` until the file's first page fault has begun. A store then saved 3,996 zeros over another mount's append, in 3 of 3 runs (Linux 7.3.0-fc-v892).

**Fix.** That reply was withheld only once the file had had a page. Now a descriptor with `O_RDWR` suffices, and the script passes. On such a mount, `SEEK_END` on such a file gives `EIO` after another mount's change (314).

**What remains.** With `--read-only`, the mapping still shows zeros if the READ outlasts the recall's wait of 500 ms. Withholding that reply too would fail each cached `read` of a changed file on such a mount, so it was not built.
Opening the file with `O_RDWR` during the stall lost nothing in 2 runs.

The independent tester of this fix (a model) found that it also failed each `fstat` of an unmapped file after another mount's `chmod` or `link` (`fstat_fails_after_lazy_unmount.py`). That part was undone.
The same tester showed that a stalled `fstat` loses the append too (`--fstat`). The kernel now ignores that reply, unless it has new permissions or more links. With `--fstat --chmod`, the append is therefore still lost.

## Replies without the inode's lock

[The model](../coherence-model.md) lost a store in 2 of 600 runs, on a healthy mount: a `stat` of a closed file stored a new size and was preempted, and another thread opened and mapped the file before the truncation of the pages.
I had thought that nothing reports the end of that step. The thread's state does.

**Fix** (`kernelcache/repliedsize.go`). Each GETATTR, LOOKUP and READDIRPLUS whose reply may change the kernel's size is recorded with its thread. No page beyond that size is filled until the thread has sent another such request or an `open`,
sleeps outside `truncate_pagecache`, has exited, or has run for 1 ms. The model now loses nothing in that workload, and both scripts above pass.

**Cost.** Nothing for an unchanged size. Otherwise one record, and a read of `/proc` if another thread opens the file or more than four records collect. A page fault beside such a stall can get `SIGBUS` (336): 3 of those 600 runs did.

**What remains.** An untraceable thread shows no state, and the model still loses a store with one. Run time is no proof on a hypervisor that hides its pauses.

## A stalled `fallocate` of the same mount

After the reply, recent kernels zero the range from their own size to the new one. A `stat` can return the new size before that, so a store into the range was lost: in 11 of 4,000 runs of four workloads, 10 of them in the new `allocations`.
I had thought that a fix must withhold those pages until the call has ended, which fails, because the call itself waits for their READ. It is enough that the call finds nothing to zero.

| Option | Runs that saved wrong bytes | Runs with a dirty page without the write lease |
|---|---|---|
| Before | 11 of 4,000 | 2 |
| If a descriptor can store, raise the kernel's size before the reply, without waiting behind a READ | 0 of 4,000 | 3 |
| **The same, and a recall no longer waits for that call** | 0 of 3,750 | 1, in `mixed` |

A recall that waits for a resize lets a READ through without the write lease after 250 ms. A call that zeroes nothing needs no READ, so it needs no such wait either.
The kernel then also no longer zeroes what a mapping has stored past the old end, so the padded page is dropped before the extension.

**Cost.** One notification for each extension of a file that is open with `O_RDWR`: 143 and 225 µs for each call instead of 75 and 139, alternately on shared cores. Under stalls, `locked` had 187 wrong positions (310) in 600 runs instead of 141, and without stalls none.

## A CREATE that opens an existing file

I had thought that this needs a stall. The model's new workload `creations` lost stores in 80 of 150 runs without one: the kernel stores the size of a CREATE even after a later one, and the reply kept no padded page from becoming data.
In reality the kernel must know the inode under another name, so another mount must rename or link it between the LOOKUP and the CREATE. The workload does that at each call.

| Option | Runs that lost a store | Runs with a page fault that found an early end of file |
|---|---|---|
| Before | 370 of 750, and 66 showed zeros | 15 |
| Record the size, as for a GETATTR | 1 of 750 | 8 |
| The same, and the marker in the reply, as for a LINK. Not chosen: it waits for the inode's lock, which a CREATE does not hold. | 0 of 750 | 2 |
| `ESTALE` for each inode that the kernel knows. Not chosen: the kernel repeats a call only once, so plain races of renames could fail it. | 0 of 750 | 0 |
| Record the size, and `ESTALE` if the file may be mapped | 3 of 2,500 | 17 |
| **The same, and a revocation if the size has changed by the thread's return** | 0 of 5,000 | 12 |

**What remains.** A page fault beside that call can get `SIGBUS` (336): about 600 did in those 5,000 runs. An untraceable caller's size is not recorded. An `open` whose one repetition is used up gives `ESTALE`.

**Tests.** `creations`, its mutant `created-size-ignored`, and `TestCreateOfAMappedFileBecomesAnOpen`. The loss was not reproduced on a real kernel.

## The mount's own `ftruncate`

The new workloads `extensions` and `opens-extended` saved no wrong bytes in 6,000 runs with stalls: `PrepareResize` already drops the padded page and raises the size first.
But 9 of those runs had a dirty page without the write lease, as seed 55 of `mixed/preempted` did. A recall that had waited 250 ms for a stalled truncation let a READ through without that lease.

**Fix.** That READ fails instead, which also ends the wait. The kernel repeats a read-ahead, and a page fault once. None of the same 6,000 runs had such a page, and 8 page faults got `SIGBUS` instead of 4.

**Test.** `TestBlockedRecallLetsNoPageBecomeDirty`.
