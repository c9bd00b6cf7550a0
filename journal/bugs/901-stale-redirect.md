# Bug 901: one node's crash refused a farm's reads a minute later

**Found by** an independent tester (a model), with `finds/stress/farm_load_is_refused_after_leader_change`: 24 mounts load a scene over links of 200 Mbit/s, and one of three nodes is killed. Up to 9 loads failed.

**Cause.** Redirects, announcements and the answers to a mount's search waited behind the replies to its own Loads. A redirect from the time of the election arrived 50 s late, and sent the mount back to the dead node.

**Fix.** A redirect has the latest term that its node has heard announced, and a mount ignores one below the term of its latest answer. The search uses the heartbeat connection, and a redirect returns on the connection of its request.
All these also [pass the replies to prefetches](../prefetch-lanes.md) now. A node of an earlier version sends no term, and its redirect is followed as before.

The script passed in its one run with both changes, with loads of 33 to 38 s. They were not run separately.

**Cost.** A search's heartbeat waits up to 50 ms for its alignment. A new leader announces itself, so no failover depends on that.

**Tests.** `TestRedirectOfAnEarlierTermIsIgnored`, `TestNonLeaderNamesTheLeader`.
