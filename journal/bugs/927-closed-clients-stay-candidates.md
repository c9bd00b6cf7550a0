# Bug 927: closed Go clients delayed changes after a failover

**Found by** an independent tester (a model). It came with `79b73d65`, and was never released.

**Symptom.** A service opened and closed 40 clients on one `Connection`. After a leader change 5 s later, an unrelated save took 3.09 s.

**Cause.** A node forgot a client only with its connection. Each launch therefore logged the closed ones as [candidates](../registry-batches.md), and the next leader waited for their leases.

**Fix.** `Close` tells each node, in a message like the greeting. The node then omits that client from the candidates, and from its count of mounts. Safety does not depend on the message, because a mount that is not listed waits for its own log entry.

**Options.**

- `Heartbeat.close` reaches only the leaders of the shards that the client has used.
- Listing only the mounts with a recent message would omit those that idle between two jobs, for which the list exists.
- Deleting the route would also change which mounts a shard may fence at once.

**Cost.** One small message to each node per `Close`, without a wait.

**Test.** `TestNodesOmitClosedClientsOfAnOpenConnection`. The script's save takes 0.02 s.
