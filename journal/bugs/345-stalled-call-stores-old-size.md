# 345: a stalled call stored an outdated size

**Found by** the fixer of [332](332-late-size-zeroes-page.md), as its remainder. A `SCHED_FIFO` process took the caller's core for 2.5 s just before the reply (Linux 7.3.0-fc-v892, `preempt=none`).

| Stalled call | Result after another mount's append |
|---|---|
| `link` | The mapping showed zeros for the appended bytes. |
| `ftruncate` | A store was lost, although `msync` and `fsync` succeeded. |
| An append | `sendfile` returned 4,094 zeros past the end. |

**Cause.** `fuse_do_setattr` and `create_new_entry` store the size of their reply whatever has happened since, and a write raises it. A lower size zeroes the page beyond it and crops write-backs. The mount assumed that each had done so after 20 ms to 2 s.

**Fix.** These calls hold the inode's lock until they have applied the reply. Once the file may have another size, no page that the call could damage is filled until its end is proved. The file is then revoked again, unless the kernel has another size.

| Proof | Why the others do not suffice |
|---|---|
| The mount takes the lock | It needs no `/proc`, and works for a thread that never sleeps. |
| A later request under that lock | That request can keep the lock while it waits for a lease. |
| The thread sleeps interruptibly, opens the file, faults on it or has exited | The next holder of the lock can wait for the READ before it sends a request. |

A size at or above the marker damages no page, so it only has to be stored before the mount lowers the size. Any sleep of the thread shows that, or 100 µs of its processor time. Without `/proc`, only the lock does.
A first version failed the READ if that took 250 ms. With a mount in a PID namespace, 26 of 983 page faults then failed without any stall, against 0 of 1,997 before: a `pwrite` had the lock and waited for the page.
That READ now succeeds, and its page is dropped if the marker arrives later. Such a thread's stall can therefore still expose the padding for an instant (313), but loses nothing. That load then made about a third fewer page faults than before, and none failed.

For a lower size, a READ waits while the thread has no processor. Otherwise it fails after 250 ms, since the call may be waiting for its page. No timeout lets it succeed.

**Cost.** After such a stall, a page fault can get `SIGBUS`: 1 of the script's 3 did. Such a call on a file that has had pages makes the mount take the lock once. In return, `chmod` and `link` of an uncontended file drop no pages, which ends [340](340-append-after-own-chmod.md).

Each proof is needed in plain use. In a load of appends, `pwrite`, `chmod`, `utime` and page faults on 8 files, 5 faults failed in 70 s while the lock was taken only at the recall, against 1 before this fix (336).
It is now taken right after the call. In three runs of 40 s, none failed for visible threads, and 2 on a mount in a PID namespace.
A first fault beside `link` failed in 1 of 24 short runs. Since a call that stores the present size no longer counts, none has in 28; that is too few to confirm the cause.

The independent tester of this fix (a model) got `SIGBUS` in 4 of 12 readers on one busy mount (`truncation_beside_write_gives_sigbus.py`). A READ that found another size counted as a change, although it had only preceded the truncation.
Now only a revocation or an `open` counts, and 0 of 26 readers failed. That leaves an asynchronous write that was submitted before a stalled call and extends the file after its reply. Before this fix, 1 of 20 readers failed (336).
A variant that repeated such a READ instead hung 1 of 58 runs of `TestOpenDescriptorsSeeLocalRewrites`, and was dropped without a trace of the cause.

**Rejected.** Delaying the recall until the call has ended: the lease ends after 3 s in any case. A wrong guess was that the commit of `O_SYNC` exposes the padding without a stall; one attempt did not show it.

**Tests.** `TestPageIsNotFilledWhileACallMayStoreAnOutdatedSize`, `stalled_attribute_change_loses_store.py` and `stalled_append_exposes_padding.py`.

## The other constants of sizes and pages

This is from the code, except for the script.

| Constant | When it is exceeded |
|---|---|
| `fillTimeout`, `truncatingLookupTimeout`, `mismatchTimeout`, `cleanDropTimeout`, `leaseTimeout`, `maxAcquisitionCount` | A READ is repeated, or a call fails. |
| `resizeTimeout`, `truncationRevokeTimeout`, and `lookupTimeout` in a recall | The same, since this fix. |
| `barrierLookupTimeout`, `maxReadableSizeCount` | More sizes count as possible, which fails writes or widens 320. |
| `maxFillDelay`, `minPageLifetime`, `maxFillGap`, `contentionDuration` | Memory or time. |
| `ReplyMargin` and `settleDuration` before the marker | A stalled `SEEK_END` or `stat` returns the marker: `stalled_seek_returns_marker.py`, open as 313. The thread reads the size after the last reply, and the marker must precede the end of the lease. |
| `preemptionTimeout`, `minProgressTime`, `fillOrderTimeout`, the four openers | Zeros past the end for a thread that holds the padded page (313). |
| `lookupTimeout` in `PrepareWrite` | Old pages or padding during a write whose drop is blocked (313). |
| `ReplyMargin` in a timeout, and after a CREATE | A stalled thread starts a name's timeout late, or stores an old size. Neither was provoked. |
