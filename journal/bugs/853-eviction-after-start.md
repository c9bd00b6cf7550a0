# Bug 853: a node with an empty disk served an evicted certificate

**Found by** an independent tester (a model). `roamfs audit --cert EVICTED` printed another site's records while a replaced node waited for its site map.

**Cause.** The initial map has no evictions, and the node forwarded admin requests meanwhile. A node that was down during an eviction had the same window with its stored map.

**Fix.** Without a committed map, a node serves a mount certificate no shard message, extent or admin call. With a stored one, it serves no admin call but the status until it has the map of a majority
or of a serving node. Each request checks the eviction again, and an admin call also before its reply. The client then tries the site's next node.

**Options.** Refusing the handshake would look like a revocation to every mount, and would hide why a site is suspended.

**Cost.** One lookup in a map for each message of a mount. After a restart without a majority, `audit` and `fsck` need an admin certificate.

**Test.** `TestNodeThatHasMissedAnEvictionServesNoMountCertificate`.
