# 960: a repeated copy skipped the replicas of an offline disk

**Found** by an independent tester, a model, in the fix of 802: `test/bugs/finds/storage/repeated_drain_abandons_offline_replicas.py`. A drain waited for an offline disk, and its copy
was cancelled. The next drain ended within a second, and 20 of 20 files were unreadable.

**Cause.** A log cursor passes an offline extent, so only the repair queue remembers it. A node outside the extent group deleted that row, and kept its cursors.

**Fix.** Deleting the row of a needed extent is a drop, like that of a replica: it resets the group's cursors, and fails the copies in progress.

**Test.** `TestRepeatedCatchUpWaitsForOfflineDisks`.

**Cost.** One scan of the node's cursors for each such row (not measured).
