# Bug 206: one stalled disk hung remote reads and its own drain

**Found by** the independent tester of storage (a model). A read took the whole 30 s of a stall, and `node drain` of that node did not return.

**Causes.** A node whose disk stalls answers pings. Background reads were never repeated at another node, and a demand read joined them. Snapshot
offers had no timeout, and those to one node took all four slots of a sender. By reading, anti-entropy also polled its siblings in turn, without a timeout.

**Fix.** A read of any class asks the next voter once its node is degraded, and a read of stored bytes also after 3 s. An offer ends after 10 s without
a request for a chunk, and one receiver gets at most two slots. Each sibling has its own poll, whose listing has a timeout.

**Second fix.** A disk that stalled only in reads degraded nobody, because only the Raft log's writes were timed. A read of a cached remote file then hung for the whole
stall, since a read that may be waiting for the WAN has no timeout. The node now times the reads of its state database, its replicas and its cache, including those in progress, and
the detector compares them with the peers' as the cause `read`. In a stall of 30 s, the longest read fell from 29.95 s to 0.54 s (one run each, Linux 7.3).

Rejected: a timeout for reads through a cache node. It cannot tell a stalled disk from a slow link, which a repetition would congest.

**A slow path to mounts or other sites is no broken promise.** The detector measures only the paths between the nodes of a site. The brief promises right answers, durability and refusals within
5 s, and no latency. The documents add that a slow node causes no error. With 300 ms of delay from one node to one mount, 70 saves and reads across two mounts had no error or wrong byte, and the longest took
1.23 s. Without the delay there were 474, and 0.79 s (one run each, on busy cores). So this costs time only, and each such call ends. A gateway's slow path to another site is the same
as a slow link, which the brief requires to work. Detecting either would need a measurement by each mount, or WAN connections from nodes that are no gateway, to have anything to compare with.

**Cost.** A degraded cache node's bytes may cross the WAN twice. A node receives two snapshots at a time from each sender, not four. Each read of the disk takes a mutex twice, which was not measured.

**Tests.** `TestBackgroundReadLeavesStalledNode`, `TestStalledReceiverDoesNotBlockOtherSnapshots`, `TestStalledSiblingDoesNotStopAntiEntropy`, `TestReadsOfRowsAreMeasured`, `TestStalledReadsAreMeasured`, the case
"slow reads" of `TestSlowNodeGivesUpItsGroupsUntilItRecovers`, and the scripts `storage/stalled_disk_hangs_remote_read` (also with `--cache-node --reads-only`), `storage/stalled_disk_blocks_drain` and
`storage/slow_path_to_one_node_gives_no_error`.
