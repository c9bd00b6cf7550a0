# 301: stores after `fallocate` were lost, and `RWF_APPEND` overwrote

**Found by** the independent testers of the mount and of histories (models), with no fault: runs of zeros that start at a previous size, and a missing record.

**Causes.** `fallocate` raises the kernel's size, but bypassed package `kernelcache`.

- The recorded size stayed low. A recall answered the READ requests above it with 0 bytes, the kernel lowered its size, and `fuse_send_writepage` silently omitted the dirty pages above that.
  A write at the true end was not taken for a possible append.
- It did not wait for the lookups that lower the size. `fuse_change_attributes_i` stores a size and then truncates the page cache under no lock, which discards the dirty pages of an extension in between.

**Fix.** `BeginExtension` and `FinishExtension` use the path of a write, without its drop of the padded page. The same mistake was in two more places:

- A reply whose attributes were fetched before this mount's own extension or truncation replaced the recorded size after it. The kernel ignores such a reply, and now the record does too.
- The wait of a write for the lookups ends after 2 s or with the lease. So the safety is now in the READ: it fails if a lookup in progress could discard a store into its page.

That READ used `/proc/TID/stack` to learn whether the lookup had passed the last page, and took an unknown frame for "yes". It no longer reads the stack, and waits for the whole lookup.

The first version also raised the kernel's size by a notification, as an asynchronous write must. Four mounts with mapped stores then stalled for 60 s: the notification waited for a READ of the last page, and that for
a lower size, which the kernel ignores during `fallocate`. Recent kernels wait for that READ themselves after the reply. So a contended file gets the marker before the reply, as after a truncation (`TestExtensionOfAContendedFileLeavesTheMarker`).

**Cost.** `fallocate` waits for those lookups. If a lookup outlasts its lease, a page fault beyond its size fails after 250 ms instead of succeeding, on files that are open for reading and writing. Neither was measured.

**Tests.** `TestAppendFlagAfterFallocateFollowsARemoteAppend`, `TestOlderAttributesDoNotUndoAnExtension`, `TestPageThatALookupWillDiscardIsNotFilledForStores`. `TestParseLookupStep` went with its function.
All results of bugs 301 to 314 are from 7.3.0-fc-v793. The source that was read is `fs/fuse` of a third-party tree of 7.3; a reviewer (a model) read that of 6.18.
