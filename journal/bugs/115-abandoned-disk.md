# Bug 115: one node on its disk from before a restore stopped a serving site

**Found by** the independent tester of the storage fixes (a model). All shards lost their leaders, also after that node had stopped.

**Cause.** The restored nodes obeyed that disk's objection however long they had served.

**Fix.** A node that has served with one disk of a peer ignores the objection of another.

**Test.** `TestAbandonedDiskDoesNotStopARestoredSite`; `operator/abandoned_disk_stops_serving_site`.

[Bug 103](103-missed-restore.md) has the shared design, the rejected options and the cost.
