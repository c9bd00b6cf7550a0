# Bug 121: an abandoned disk with a later incarnation stopped its site

**Found by** the independent tester of operations (a model). A node's disk had been replaced between a backup and its restore. When the node restarted on that disk, its serving site was suspended.

**Cause.** The fix of [bug 115](115-abandoned-disk.md) ignored only the objection of a disk that is outdated itself. A higher incarnation never is.

**Fix.** A node that has served, and has agreed with one run of a peer, ignores the objection of any other.

**Cost.** None.

**Tests.** `TestAbandonedDiskWithALaterIncarnationDoesNotStopARestoredSite`, and the script `operator/abandoned_replacement_disk_stops_site`.
