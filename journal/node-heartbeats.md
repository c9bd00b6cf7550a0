# One heartbeat per mount and node

## Problem

A mount sent two heartbeats a second to each shard that it had used in the last two minutes. Directories are spread over all shards, so one scene opens nearly all 256 sessions.
Each heartbeat was decoded, queued, woke its shard's goroutine, and had its own reply. 700 clients without calls cost ten nodes 335,000 messages a second and 5 cores.

## Options

| Option | Result |
|---|---|
| One session per mount and node, with one expiry | Not built. A renewal must list the unacknowledged recalls of all its shards, or a recall's deadline must follow the shared expiry. Either couples the shards, and a leader that moves changes the group. |
| One message, which the node splits and posts to each shard | Not built. It saves the encoding, but not the wake-ups of 26 goroutines, and the reply waits for the slowest. |
| A heartbeat to one node, which renews at the others | Not built. That node's failure would end leases of shards that it does not lead. |
| **One message, answered by the connection's reader** | Each session keeps its own expiry. The reply is only a shorter encoding of the replies that the shards would have sent. |

The leader and the reader share one word per session: the expiry, and a bit that a recall sets. So a renewal either precedes the recall and counts for its deadline, or is declined and goes to the leader as before.

**Two orders matter,** and `spec/lease.pml` has a variant for each. The reader must not extend a session that has a recall. And it must read the site's own expiry for a remote owner before it extends the session:
a later one may have come with a recall that the extension has missed. The owner does not wait for the mount's session, so the mount would serve a stale lease.

**A blocked leader.** The node keeps renewing while a shard's goroutine is stuck, which is safe but would postpone a refusal for ever. So a shard with pending requests gets its own heartbeat, and only that answer counts.

**Mounts without a session.** After a pause or a failover, a mount has none for up to two minutes, and an idle mount sends a heartbeat every 10 s for ever. The first design passed all those to the leaders. The reader now answers them once the leader has found the mount registered.

## What each step gained

`bench farm --stages idle`, ten nodes and all clients on five cores of a busy machine, single runs. The nodes use about 0.15 cores without clients.

| Step | Clients | Node cores |
|---|---|---|
| Before | 200 | 1.66 |
| One heartbeat per node | 200 | 0.69 |
| The same | 400 | 1.07 |
| No separate acknowledgement, alignment to 50 ms, and half the rate without use (not measured separately) | 400 | 0.50 |

**Wrong guess.** I expected the grouping alone to meet the target. A heartbeat still cost 100 us, of which the 24 renewals were a quarter. The rest was the wake-up, the two system calls and cold caches.
The transport also acknowledged each renewal after 400 ms, just before the next heartbeat would have, which doubled the node's wake-ups.

**Cost.** The first call after 3 s without use may find 2 s of a lease left instead of 2.5 s. A heartbeat waits up to 50 ms instead of 20 ms.
