# 322: the stores of a paused mount overwrote a later save

**Found by** the independent tester of the fix of 311 (a model). It is a regression of that fix.

**Cause.** The watchdog answers the write-backs of a paused mount, so `munmap` returns. Another mount then saved the file, and the resumed mount applied the queued stores on top. A refused write-back in a cut had the same effect.

**Fix.** Each recorded page has the data version of its fill. The mount knows since which version only it has changed the file, and fails older stores with `EIO`, as a fence does with unsaved writes.
With [321](321-stores-after-munmap.md), that needs a fence. Stores survive one that only a reader has caused.

| Rejected | |
|---|---|
| Undo the relay | `sendfile` would serve stale pages again, and the cut would remain. |
| Keep the stores whose bytes the other mount has left unchanged | The mount cannot tell those from bytes that were saved again with their old value. |

**Cost.** Unsaved stores are lost if another mount writes any part of the file during a pause or a cut of over 3 s. They used to be merged.

**Tests.** `TestStoresUnderAFencedLeaseAreAppliedUnlessAnotherMountHasWritten`, and `stores_of_paused_mount_overwrite_later_save.py`.
