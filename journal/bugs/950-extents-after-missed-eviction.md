# Bug 950: a restarted node served extents to an evicted mount

**Found by** an independent tester (a model). It had been down during the eviction.

**Cause.** Its stored site map sufficed for extents.

**Fix.** It serves a mount certificate no extent until it has the map of a majority or of a serving node.

**Cost.** A node that restarts without a majority of its site serves no file data to mounts.

**Test.** `TestNodeThatHasMissedAnEvictionServesNoMountCertificate`.
