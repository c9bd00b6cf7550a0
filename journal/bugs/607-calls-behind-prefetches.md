# Bug 607: refusals and saves waited behind their mount's prefetches

**Found by** an independent tester (a model), with 24 mounts and links of 200 Mbit/s: a refusal took 8.8 s, and a save 6 s.

**Cause.** All of a node's messages to a mount kept their order, because the mount takes a request for lost once a later one is answered.

**Fix.** Replies to prefetches have a queue of their own. An answer that passes one of its shard is marked, so that the mount repeats nothing. [The design](../prefetch-lanes.md) has the options and the measurements.

**Cost.** Two bytes in such an answer. Prefetches get a 32nd of the share of other replies while the link is full.

**Tests.** `TestRefusalPassesTheRepliesToPrefetchesAndIsNoBarrierForThem`, `TestForegroundMessagesPassBackgroundOnes`, and `refusals_and_saves_wait_behind_prefetches.py`.
