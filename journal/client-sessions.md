# Client sessions

`internal/mount/session` connects a mount to the shards of its site; its logic has since moved to
`internal/protocol/holder` ([lease-holder.md](lease-holder.md)). Figures are from a 32-thread AMD EPYC
virtual machine that other jobs kept at a load average of 75 to 155, with the nodes in the test process.

## One Connection, many sessions

Problem: load tests need thousands of independent clients in one process. With its own sockets, each
would hold one control connection per node: 160,000 TLS connections for 4,000 clients and 40 nodes.

Choice: a `Connection` owns the sockets, the site map and the extent client. A `Session` is a mount ID
with its leases, and messages are dispatched by `To.mount`. A session has one timer goroutine, which
runs every 500 ms, or every 100 ms while a request is pending. Per-shard state is created on first use.
A shard that has not been used for two minutes gets no heartbeats.

`BenchmarkIdleClient` measured 36 KB per client (1,850 clients with one lease each and a 4 MiB cache
limit). That includes the nodes' state for them. Separate sockets were not built.

## Finding the leader

A node announces each leadership that it gains, and the session then resends at once. The fallback for
a missed announcement is a heartbeat to all replicas of a silent shard.

Wrong guess: the first version sent those heartbeats on every 100 ms tick. With 200 clients under the
race detector on the loaded machine, the nodes lost their quorum and reads were refused. The search
added 6,000 messages a second exactly when the nodes were slowest. It now runs once per heartbeat
interval, which is a fifth of that. The search was not isolated as the cause of that failure. It is now skipped
while the announced leader is connected; see `overload.md`.

Silence is measured from the first unanswered message, not from the last answer, so an idle shard is
not taken for a lost one. A gap of over a second between two ticks means that this process was paused,
and does not count.

## Acknowledging recalls

The kernel cache can block one invalidation for a lease duration, and returns early from a second
invalidation of the same inode. Options:

| Option | Result |
|---|---|
| One queue per shard | Correct, but one blocked inode delays every recall of the shard. |
| Independent goroutines | A repeated recall is acknowledged before the first one is effective. |
| Wait for overlapping invalidations only (chosen) | A recall waits for earlier ones of its fragments, and a reset for all. |

`TestRecallIsAcknowledgedAfterItsInvalidation` covers both failures.

## Coalescing reads

A grant without a lease is the state at one instant after its request was sent, so it cannot answer a
call that began later. If each such caller sent its own request, a contended file would cost one request
per thread. Fetches are numbered instead: a caller accepts any fetch that began after it did. All callers
that waited for one request therefore share the next.

A read of a directory that misses only because of the mount's own mutations waits for them. A request
would replace the lease that they keep, and have the listing sent again. A read of a file must not wait,
because the mutation's recalls can be waiting for a page that this read has locked.
