# Bug 760: `fsync` through a second descriptor confirmed a discarded write

**Found by** the independent tester of the core (a model). After a fence, or a recall on full disks, only the descriptor that had written got the error.

**Cause.** `discardBuffer` failed the handles that had written, and recorded the loss for the file only after a refused `close`. Lost stores likewise
missed descriptors that were not open for both reading and writing.

**Fix.** Each loss is recorded in the open file's state. As with Linux's write-back errors, it fails the `fsync` of each descriptor that was opened before its first report.
Writes and `close` of other descriptors still succeed. Two differences from Linux are deliberate:

- The error stays, so that a repeated `fsync` confirms nothing.
- The failed `close` of a descriptor that wrote counts as a report. Otherwise a program that opens the file again and repeats its save would get a false error.

The record after a refused `close` is separate, because it outlives the file's handles and only an `fsync` can report it.

**Second fix.** The independent tester of the fix (a model) showed that the `exec` of `sync FILE` consumed the report, by closing its copy of the descriptor. A `close` now counts only once it proves to be the last.
So a repeated save fails once if a forked child or a mapping still has the old descriptor's file.

**Cost.** A descriptor that has lost nothing itself must be reopened before its `fsync` succeeds.

**Checkers.** The history checker accepts the error if a fault can have lost another descriptor's write on that mount, and that descriptor had not told the outcome at the open.
`tools/promisecheck` has one syncing descriptor for each file and mount, and is unchanged.

**Tests** (Linux 7.3.0-fc-v892): `writeloss_test.go`, `TestSyncReportsTheLossOfAnotherDescriptor`; `history/fsync_of_second_descriptor_confirms_lost_write`,
`history/fsync_of_second_descriptor_misses_enospc`. `TestFencedStoresFailEachHandleThatMayHaveMadeThem` had required the wrong success.

## Third fix: no close is a report

Nobody sees the result of a last close by `dup2` or by a process's exit, so `cmd > f; sync f` still confirmed a lost write. This replaces the second difference from Linux, and the second fix.

The mount keeps each file's latest loss until an `fsync` has failed for it, whether or not the file is open. A truncation to size 0 on that mount clears it, since that would have removed the lost bytes too.
A replacement by `rename` has another inode. The Go client follows the same rule.

| Rejected | Why |
|---|---|
| Use the table of losses after a refused `close` | Its overflow stands for every file. One `cp -r` onto full disks would fail the `fsync` of all open files. |
| Fail only descriptors that have not written | No checker would change, but an append and its `fsync` would confirm a file that lacks earlier bytes. |

**Cost.** A save that is repeated in place after a failed `close` fails once more. So does that mount's first `fsync` after another mount has rewritten the file. Each unreported loss keeps a map entry and its error until the unmount.

**Checkers.** Both now accept one more error. The history checker accepts it from the first answered `fsync` after a `close` that gave `EIO` or `ENOSPC` with unsaved writes, unless an open with `O_TRUNC` came between.
That covers its exception for the closes of an `exec`, which is removed. `tools/promisecheck` accepts it from a writer's first `fsync` or `msync` after its own `close` gave `EIO`.
Its first version excused any call, and again after each further `close`, as the independent tester of the fix (a model) showed.

**Tests** (Linux 7.3.0-fc-v892): `TestLossOutlivesTheLastClose`, `TestTruncationToSizeZeroClearsTheLoss`, `TestOneSyncReportsTheLossOfAFailedClose`, `history/exec_consumes_report_of_lost_write --replace`.
`TestCloseCountsAsTheReportOfItsOwnLossOnly` and one case of `TestSyncReportsLostStoresOfAClosedHandle` had required the wrong success.
