# 305: `RWF_APPEND` overwrote a saved append, or landed in a hole

**Found by** the independent testers of known bugs and of histories (models).

**Causes.** The kernel sends such a call as a write at the size that it had when the call took the inode's lock. The mount guessed which writes could be one: those at the last 16 sizes, and, if it could not read the
call from `/proc`, only within 20 ms of the marker and not into a hole. For io_uring it looked for a kernel symbol in `wchan`. An open also trusted a lowered size that the kernel had ignored.

**Fix.** Each size that the kernel has had stays a possible end of file until a *lock barrier*: after the marker, the mount takes the inode's lock once, by a `removexattr` on its own mount. Each earlier call has then ended.
The barrier also reads the kernel's size back, and sets the marker again if a late reply has replaced it. If it cannot run, the sizes stay.

A write at such a size goes through only if that is the true size, or if `/proc` proves which kind it is. Otherwise it fails before it writes, and its repetition finds the marker.

Reading the code showed one more: the parts of an asynchronous `RWF_APPEND` above 1 MiB could overtake each other, and then overwrite another mount's append, since only those with `O_APPEND` were ordered. All are now.

A first version also counted the size before this mount's own truncation. An untraceable `ftruncate` back to it then failed for good (`TestCallsAtTheSizeBeforeAnOwnTruncationSucceed`).

| Rejected | |
|---|---|
| Forget the former sizes at the next WRITE | An asynchronous WRITE can arrive after its lock was released, while an append holds it. |
| No barrier | The first `pwrite` at an old size would fail hours later. |
| Keep the marker unless the mount has the write lease | Not built. It would end the failures too, but readers with `O_RDWR` would pass that lease around for each `SEEK_END` and last page, and recalls would wait for the inode's lock. |

**The last race.** An asynchronous append does not hold the lock if the marker arrives between the kernel's two reads of the size, in `generic_write_checks` and `fuse_direct_IO`. Its thread then goes on, and the write counted as positional.
The barrier could also pass it. Now the barrier waits for the WRITE requests that were queued before it, and is repeated if the kernel's limit of 256 background requests may have held one back. A write at a replaced size is positional only if its
thread still waits in a call that writes this range. An earlier attempt at that rule gave plain AIO writes `EAGAIN` one to three times in a load of 300 s, and was undone; an error is better than an overwrite, so it is back, and the history checker accepts
it for AIO as it does for io_uring. The window is a few instructions, and no script provokes it. The test sends the same request, by raising the size first. Bug 302 says why `ASYNC_DIO` cannot go instead.

**Cost.** One lookup and one request per recall of a file that is open for writing. A positional write at the end that another mount's extension overtakes now fails with `EINTR` also if it goes into a hole, if the mount may not trace its caller.

**Tests.** `TestAppendFlagFollowsAnyNumberOfRemoteAppends`, `TestAppendFlagDoesNotLandInAHole`, `TestWriteAtAFormerSizeSucceedsAfterTheLockBarrier`, `TestPartsOfAnAsynchronousWriteWithAppendFlagStayInOrder`, `TestAsynchronousWriteAtAReplacedSizeOverwritesNothing`.
`TestOvertakenWriteOfAHiddenThreadOverwritesNothing` no longer requires that a write into a hole succeeds at once, which was the bug.
