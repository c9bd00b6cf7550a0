# 314: calls fail with no cause (partly fixed)

**Found by** the independent testers of histories, of the mount and of known bugs (models).

| Case | Cause | Result | Test |
|---|---|---|---|
| An append repeats an old `EIO` | A failed part of a call was remembered for 1 s, by thread and offset. | Fixed: the handle remembers it until its next write, and only if another part can follow. | `TestAppendOnANewDescriptorDoesNotRepeatAnEarlierFailure` |
| A page fault is refused after a heal | It counted as a repetition of the refused one. | Fixed: not once the file has a lease. | `TestRepeatedPageFaultIsRefusedWithoutARequestUntilTheFileHasALease` |
| `io_submit` gives `EAGAIN` | Flags of writes to other files counted. | Fixed: only this file's count. | The second case of `plain_write_fails_without_fault.py` |
| `sendfile` is refused after a pause | Its READ holds the page that a lookup is going to zero. | The READ must still fail. It gives `EINTR`, which most programs repeat, instead of an errno that names a cut. A page fault still gets `SIGBUS`. | `TestPageThatALookupWillDiscardIsNotFilledForStores` |
| `pwrite` gives `EINTR`, or io_uring `EAGAIN` | It may be an overtaken `RWF_APPEND`. | Not fixed; see bug 305. | |
| `SEEK_END` fails after `umount -l` | The mount looks up names through its mount point. | Fixed for a mount by root: it uses a clone from `open_tree`. That keeps the connection alive, so it is closed 50 ms after the last file. A descriptor of the root itself would make `umount` fail after a `close`, whose RELEASE is asynchronous. Without root, or if only a working directory kept the mount, the error remains. | `TestSeekToTheEndFollowsARemoteChangeAfterALazyUnmount` |
| A killed mount may not exit | | Not tried. | |
