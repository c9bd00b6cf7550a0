# 314: calls fail with no cause (partly fixed)

**Found by** the independent testers of histories, of the mount and of known bugs (models).

| Case | Cause | Result | Test |
|---|---|---|---|
| An append repeats an old `EIO` | A failed part of a call was remembered for 1 s, by thread and offset. | Fixed: the handle remembers it until its next write, and only if another part can follow. | `TestAppendOnANewDescriptorDoesNotRepeatAnEarlierFailure` |
| A page fault is refused after a heal | It counted as a repetition of the refused one. | Fixed: not once the file has a lease. | `TestRepeatedPageFaultIsRefusedWithoutARequestUntilTheFileHasALease` |
| `io_submit` gives `EAGAIN` | Flags of writes to other files counted. | Fixed: only this file's count. | The second case of `plain_write_fails_without_fault.py` |
| `sendfile` is refused after a pause | Its READ holds the page that a lookup is going to zero. | The READ must still fail. It gives `EINTR`, which most programs repeat, instead of an errno that names a cut. A page fault still gets `SIGBUS`. | `TestPageThatALookupWillDiscardIsNotFilledForStores` |
| `pwrite` gives `EINTR`, or io_uring `EAGAIN` | It may be an overtaken `RWF_APPEND`. | Not fixed; see bug 305. | |
| `SEEK_END` fails after `umount -l` | The mount looks up names through its mount point. | Not tried. A descriptor of the root would keep the mount busy, and a clone from `open_tree` needs root. | |
| A killed mount may not exit | | Not tried. | |
