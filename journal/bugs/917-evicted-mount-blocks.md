# Bug 917 (open): an evicted mount blocks its calls for a minute

**Found by** an independent tester (a model). `e8c9515e` has it too.

**How it shows.** With 40 or 60 ms of delay at the nodes, 7 of 8 evicted mounts blocked their lookups for 58 s, instead of refusing them within 5 s. At 30 ms one did, and at 10 ms none. Busy cores caused 41 s without a delay.

**Cause, by reading.** A TLS 1.3 client finishes its handshake before the node checks its certificate. Each new connection therefore counts as a receipt from the node, and the mount takes the leader for alive and overloaded.

**Fix.** None is tried yet. A receipt should count only from a connection's first frame.

**Test.** `finds/stress/evicted_mount_blocks_calls.py`.
