# 346: `link` rarely gives `ENOENT` beside a mapping (partly fixed)

**Found by** the fixer of 345, in 2 of 48 short runs on four busy cores, one of them before that fix (Linux 7.3.0-fc-v892). Each run linked and unlinked 18 mapped files while another mount appended.

**Cause**, traced in part. A `stat` takes no lock. If it is answered between an `unlink` and the kernel's subtraction, the kernel stores the count 1, lowers it to 0, and refuses a `link`. The fix of 408 covers only the mount's own lookups.
With the unlinking thread at idle priority beside a busy process, `statx` with `AT_STATX_DONT_SYNC` showed the count 0 after 362 of 376 removals beside `fstat`, and after 0 of 131 beside only a mapping and remote appends.

No `link` failed in those runs, because its lookup, or the permission check of `fs.protected_hardlinks`, stores the right count. One through a descriptor of a set-user-ID file has neither, and fails in `link_misses_file_beside_stat.py`.
The first case probably needs two races: the `open` of the mapping process stores the count, and a recall makes the kernel ignore the correction. That was not reproduced; `link_misses_file_beside_first_fault.py` has its load, and mostly passes.

**Fix.** A reply to `stat` cannot carry one more link, since the caller sees it. So the kernel is made to ignore a reply with the lower count while the `unlink`, or a `rename` over that name, is unanswered or its thread has not run since.
The subtraction makes it ignore all outstanding replies anyway. It was a wrong guess that a request had to report the subtraction: the thread does not sleep before it.

The independent tester of this fix (a model) found a regression: while an `unlink` waited in a cut, the kernel also ignored another mount's `chmod` (`pending_unlink_keeps_old_mode.py`).
New permissions now end the ordering, so `link` can still fail beside them.

**Cost.** The first such reply after the removal of one of several names reads `/proc`, and waits up to 20 ms for a thread without a processor. Not measured.

**What remains.** The mount cannot see a thread outside its PID namespace, and takes its call as ended with the reply. Taking the inode's lock would tell, but starts a thread and two lookups for each such removal. That was not built.

**Tests.** `TestKernelIgnoresALinkCountThatOvertakesAnUnlink`. `link_misses_file_after_stalled_unlink.py` stalls the thread, and failed before the fix and passes after it, also with `--rename`. It still fails with `--untraceable`.
