# 310: the size marker or an old size reaches applications (partly fixed)

**Found by** the independent testers of the mount and of known bugs (models), with no fault.

| Fixed | Cause | Fix | Test |
|---|---|---|---|
| `SEEK_END` on an `O_WRONLY`, `O_APPEND` descriptor | Such a handle did not count as a reader of the size, so a notification made the kernel ignore the reply. | Each GETATTR with a handle counts. | The script `seek_end_is_wrong_on_append_descriptor.py` |
| A lock relative to the end | The kernel adds its size, the marker, before the request. | A range near the marker is moved to the true end. | `TestLockFromTheEndFollowsARemoteChange` |
| The same if only `O_WRONLY`, `O_APPEND` descriptors are open | Their file gets no marker, so the kernel adds an outdated size. | The mount reads `l_whence` from the caller's memory. | `TestLockFromTheEndOfAnAppendOnlyDescriptorFollowsARemoteChange` |
| `pwrite` at the marker appended (bug 415) | It looks like `RWF_APPEND`. | `EFBIG`, if `/proc` shows that offset as an argument. | `TestPositionalWriteAtTheMarkerFails` |

The fix of bug 305 first set the marker at each open after a truncation, which added to this bug. Such an open now reads the kernel's size back (`TestOpenAfterATruncationLeavesTheKernelTheTrueSize`).

**Not fixed at first** (the last section has what followed): `statx(AT_STATX_DONT_SYNC)`, `FIONREAD`, the position after an append, and `SIGXFSZ`. Their scripts still failed. A lock from the end of an append-only descriptor is still wrong for an untraceable caller. If its start is negative at the outdated size, `flock64_to_posix_lock` returns `EINVAL` before any request (`lock_before_end_is_rejected.py`). The marker would end both, and give each `>>` the risk of `SIGXFSZ`.

## Why no complete fix exists

In Linux 6.12, `do_vfs_ioctl` (`FIONREAD`), `fuse_update_get_attr` (`AT_STATX_DONT_SYNC`), `generic_write_checks` (the append's offset and `RLIMIT_FSIZE`), `filemap_splice_read` and `filemap_fault` all read the one `i_size` before any request.
On Linux 7.3.0, with the mount process stopped and a file of 100 bytes, `FIONREAD` and `statx` returned 100, `sendfile` at 100 returned 0, and an append under a limit of 50 gave `EFBIG`. Only `pread` waited.

- In a cut, the other side may extend the file, and this mount cannot learn the size. Each size that the file has had then gives `sendfile` a false end of file, which breaks P2. Each other size is wrong for `statx` and `FIONREAD`, which the mount cannot make fail.
- Two mounts can both have the exact size and append at once. Both kernels have then computed the same position, and no reply changes it or restarts the call ([append-offsets.md](../append-offsets.md)). Only failing one append would be exact.

## Attempt: hold the inode's lock from the recall until the kernel has the new size (not kept)

It passed `append_position_is_marker.py` and `append_raises_sigxfsz.py`, which test the first append after one remote change. With two sites 100 ms apart that kept a log open after a burst of appends, 0 of 6 alternating appends
and 0 of 6 concurrent pairs had exact positions, as without it. Probably the lease was withheld, so that no further recall came. Demanding it would make each append wait for each mount that has the log open, and would help neither case above.

## The true size under a lock, and for idle appenders

A review found the position wrong in plain use, where NFS has it right: 20 of 20 appends under `flock`, and 20 of 20 half a second after the other mount's change if the descriptor had `O_WRONLY`.
`append_position_is_old_under_lock.py` has three kinds of descriptor, both kinds of lock, a truncation, and three appends per turn.

| Change | Reason |
|---|---|
| A lock is granted once the kernel has the true size. That applies to every descriptor. | Nothing announces `RWF_APPEND`, `F_SETFL` or `FIONREAD`. A covered file needs no step. A failure is not reported, since the lock is already held. |
| A file that has been locked gets no attribute timeout while it is open. | The next marker could otherwise be replaced only after 750 ms. |
| A recall refreshes the size of a file with only append-only descriptors, whose lease is kept renewed. An overtaken append raises the size at once. | Its size stayed old for good, and each append added to the error. |
| A write under an exclusive lock takes the write lease, and replaces a marker before it returns. | The first version had only the grant, and the second append of a turn began at the marker. My guess was a write at the owner, which recalls the writer's lease. Excluding those changed nothing: a stack trace showed that acquiring the write lease can recall it too. |

### Without a lock

A change cannot return only after the other kernels have its size, unless the owner keeps a list of appenders beyond their leases and executes each write itself. A buffered append of 0.06 ms would then take two round trips
whenever any mount has the log open. That was not built. The same order results if the appender waits instead, at the inode's lock, which the attempt above had tried. What it lacked was to demand the lease.

Two sites 40 ms apart, descriptors with `O_WRONLY` / `O_RDWR`, one run each on three cores. *Turns* are 16 appends without a pause. *Log* is four mounts that append at random times. *Stream* counts one mount's appends in 3 s, 1 ms apart, beside an idle appender.

| Option | Turns: exact | Turns: mean ms | Log: mean ms | Stream |
|---|---|---|---|---|
| 10fae959 | 1 / 1 | 41 / 48 | 29 / 44 | about 2,400 with `O_WRONLY` |
| Refresh in the background only | 4 / 1 | 42 / 41 | 42 / 45 | 1,502 / 1,662 |
| Hold the lock, without a demand | 14 / 5 | 95 / 94 | 64 / 70 | 1,773 / 1,658 |
| Hold and demand at each recall | 16 / 16 | 134 / 176 | 122 / 125 | 171 / 523 |
| The same, for at most four recalls in a row | 16 / 16 | 133 / 176 | 101 / 133 | 1,739 / 1,661 |
| **For at most eight, and not for 5 s after a wrong position** (`kernelcache/appendhold.go`) | 16 / 16 | 131 / 178 | 57 / 65 | 1,482 / 1,579 |

A shared log's appends overlap, so no hold makes their positions exact, and it only tripled their time. The last option notices that by the first wrong position. It remains an attempt and no guarantee: with pauses of 50 ms, one run with `O_RDWR` had 14 of 16,
for a cause that was not traced. A mount without a lease gets no recall, and so takes no hold. `fcntl` does not take the inode's lock, so `lock_before_end_is_rejected.py` still fails.

### Cost

All changes of this file, of [320](320-rwf-noappend.md) and of [own-size-changes.md](../own-size-changes.md) together, with the unrelated changes of format version 4 until then. Two sites 40 ms apart on three cores of a busy machine, three alternating runs, medians in ms.

| | 10fae959 | Now |
|---|---|---|
| Append of 100 bytes | 0.087, 0.071, 0.093 | 0.059, 0.057, 0.064 |
| `flock` and unlock at the owner's site | 2.5, 2.3, 2.6 | 1.7, 2.0, 2.4 |
| Save of a new file of 1,000 bytes | 2.1, 1.9, 2.0 | 1.6, 1.7, 2.0 |
| Save over it, with `O_TRUNC` | 4.5, 4.1, 4.4 | 3.7, 3.7, 6.4 |
| Two remote mounts in turns: lock, append with `O_WRONLY`, unlock | 133, 129, 132 | 185, 181, 190 |
| The same with `O_RDWR` | 165, 132, 143 | 187, 189, 222 |
| The same with a read and an overwrite | 217, 214, 217 | 221, 219, 220 |
| Appends in turns without a lock or a pause | 43, 43, 43 | 137, 137, 139 |
| SQLite transactions of two sites in turns (mean) | 578, 555, 575 | 670, 676, 698 |
| Appends in 3 s beside an idle appender (count) | 2,450, 2,396, 1,670 | 1,610, 1,661, 1,049 |

## Recalls while the lock is held

The grant made the size exact, and I took that for enough, since a lock excludes other writers. It excludes no recall. A trace showed them during the holder's own truncation, `fsync` and acquisition of the write lease,
probably from handoffs that these cause, and whenever another mount's read or idle appender ended the write lease of a mapped file. Each set the marker, which a timer replaced up to 2 s later.

**Rule** (`kernelcache/lockedsize.go`): under an exclusive lock, a file with an appender has the marker only while the inode's lock is taken. A recall takes that lock first. If a request has it, that request replaces the marker before its reply, by the path of `SEEK_END`.
The marker itself is set as before, so a writer that ignores the lock gives `sendfile` no old end.

Wrong positions of 32 per row: two sites 20 ms apart in turns, `flock`, `O_RDWR`, 36 files at once on two busy cores, with and without a third mount's read. One run each.

| Call before the append | Before | Now |
|---|---|---|
| `ftruncate` to a larger size, the same by path, to a smaller size | 17, 14, 12 | 0, 0, 0 |
| An append, with `fsync` | 2, 9 | 0, 0 |
| A store into a mapping | 23 | 0 |
| A pause of 0.3 s | 9 | 0 |
| `fallocate` | 11 | **7** |

Two further runs of 1,280 turns with locks of open file descriptions, and without `fallocate`, had no wrong position. With `lockf`, Python's `mmap` loses the lock when it closes its duplicate descriptor.

| Attempt | Result |
|---|---|
| Set no marker under a lock | Not built. The lock is advisory. |
| Only queue for the inode's lock behind a request | Fails, as `fallocate` shows: the caller's next append takes the lock before the waiter that was just woken. |
| Trust the size that was last announced | 7 of 800 wrong. A concurrent lookup had announced it, and the kernel had not stored it. |
| Repeat the fetch after each recall, with a prefetch | 19 of 160 wrong with a mapping. The fetch caused the next recall, until the hold timed out. It now ends once the size is exact. |
| At most eight holds | Another mount's idle appender used them up on a mapped file. The limit is 64. |
| Take the write lease at the capability probe of `fallocate` | 5 of 16 wrong instead of 8. The other appender's demand ended that lease before the request. Not kept. |

**Still wrong then** (see the last section): the kernel ignores each lower size during `fallocate` (`FUSE_I_SIZE_UNSTABLE`), and its reply has none (`append_position_is_marker_after_fallocate.py`, which also maps the file: a single file without a mapping had 0 of 30 wrong). Deferring the lease's release from the probe to the request is untried.
By reading, the same holds where a reply must repeat the marker (a change of attributes, `link`, the truncation of a file with pages), and where a write may be asynchronous or have a further part.

**Cost**, three alternating runs on two cores, in ms: `mount/writes` appends 232, 203, 234 before and 193, 211, 208 now; `mount/locks` exclusive 152, 137, 137 and 136, 132, 126. Appends in turns at one site take 51 ms as before.
A writer that ignores the lock of an idle appender made 6,359 appends in 15 s instead of 9,145. Beside such a writer and a mapping, the holder made 115 instead of 173.

## `fallocate`, `link` and changes of attributes under a lock

[The model](../coherence-model.md) had a wrong position in 64 of 200 runs of these calls beside another mount's reads. Each step below is added to the previous ones.

| Change | Runs with a wrong position |
|---|---|
| LINK and SETATTR replace the marker before they choose their size. The probe of `fallocate` takes the write lease and replaces it in advance. From then on a recall waits up to 125 ms for the inode's lock, and a recent recall is no reason to reply with the marker. | 36 of 300 |
| The revocations after a late size take a hold, as a recall does | 8 of 300, with two errors of the model corrected too |
| The reader pauses for 20 ms, so that there are at most 64 recalls between two appends | 0 of 2,000 |

The earlier attempt had taken the write lease at the probe too. It lacked the wait: the recall that ended this lease took the `fallocate` for a call that might need it, and set the marker at once.

## A copy within one file that the mount cannot serve

The kernel's own copy reads on into the hole that it has just created: 1,000 bytes came from a file of 13. If the range exceeds the true size, the mount now gives the kernel that size and fails the
call with `EINTR`. The repeated call is shortened by the kernel. The first attempt used `replaceMarker`, which does nothing for a file with pages and without the write lease, so that each repetition failed. `FetchExactSize` acquires that lease.

**Cost.** One read of the attributes for each forward copy within one file that the kernel makes, and one `EINTR`, which Python and Go repeat by themselves.
**Tests.** `TestRangeChanges/page`, and `known/copy_within_file_exceeds_source`, which now passes.
