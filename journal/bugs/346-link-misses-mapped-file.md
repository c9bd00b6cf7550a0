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

**Tests.** `TestKernelIgnoresALinkCountThatOvertakesAnUnlink`. `link_misses_file_after_stalled_unlink.py` stalls the thread, and failed before the fix and passes after it, also with `--rename`. It still failed with `--untraceable`.

## The inode's lock in place of the thread's state

The kernel subtracts under the inode's lock. So replies with the lower count are now ignored until the thread is seen asleep, or the mount has had that lock, which it takes in the background. No reply waits any more, and `--untraceable` passes.

Letting the reply itself wait for the lock was rejected. A permission check can be sent under that lock. And the subtraction makes the kernel ignore each outstanding reply, so a reply with another mount's new mode would be lost for certain.
That case therefore remains. So does an untraceable caller's removal of a symbolic link or special file, because the lookup with which the mount reaches an inode claims a regular file.

## Beside new permissions

The choice seemed to be between the new mode and the link count. But only a `stat` shows the count, and only a permission check needs the mode stored.

| Reply during the `unlink` | Now |
|---|---|
| LOOKUP, READDIRPLUS, `SEEK_END`, or a permission check | It has the former count and no timeout, and is stored. |
| `stat` | The kernel ignores it. |
| New permissions for a call that `/proc` does not tell | It is stored as before, so `link` can still fail. |

[The model](../coherence-model.md) had `ENOENT` in 5 of 600 runs before, and in 0 of 1,200 after. The cost is one read of the thread's stack, only for new permissions.

The first version failed `pending_unlink_keeps_old_mode.py` in 1 of 3 runs. By the code, it began the wait for the inode's lock, whose lookup makes the kernel ignore the reply with the new mode. No such wait begins now once
a reply has had new permissions (`TestPermissionCheckWithANewModeIsStoredDuringAnUnlink`). A concurrent `stat` can still void that reply; no script shows it.
