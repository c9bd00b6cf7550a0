# Bug 206: one stalled disk hung remote reads and its own drain

**Found by** the independent tester of storage (a model). A read took the whole 30 s of a stall, and `node drain` of that node did not return.

**Causes.** A node whose disk stalls answers pings. Background reads were never repeated at another node, and a demand read joined them. Snapshot
offers had no timeout, and those to one node took all four slots of a sender. By reading, anti-entropy also polled its siblings in turn, without a timeout.

**Fix.** A read of any class asks the next voter once its node is degraded, and a read of stored bytes also after 3 s. An offer ends after 10 s without
a request for a chunk, and one receiver gets at most two slots. Each sibling has its own poll, whose listing has a timeout.

**Remains.** A cache node that only reads slowly is not degraded, and a read that may be waiting for the WAN has no timeout, because repeating
it would congest a slow link. The other slow nodes that journal/node-health.md lists under "Not covered" are still not detected.

**Cost.** A degraded cache node's bytes may cross the WAN twice. A node receives two snapshots at a time from each sender, not four.

**Tests.** `TestBackgroundReadLeavesStalledNode`, `TestStalledReceiverDoesNotBlockOtherSnapshots`, `TestStalledSiblingDoesNotStopAntiEntropy`, and
the scripts `storage/stalled_disk_hangs_remote_read` and `storage/stalled_disk_blocks_drain`.
