# Message routing in a node

## Problem
Every uncached open is a message from a mount to a shard leader and back, and every cross-site request also crosses
one or two nodes that are neither. A node must know all leaders of its site within milliseconds of an election.

## Leaders are pushed
Options: store leaders in the site map (a Raft commit per election, and no hints while that group has no quorum), poll,
or let each node announce the groups that it leads. The last was chosen without building the others. An announcement
lists all of the sender's leaderships with their terms, so one lost frame is repaired by the next and a deposed leader
cannot overwrite its successor. Mounts get the same frame, and resend at once.

A message crosses the LAN at most twice; the second hop has a service number of its own, so the hop count needs no
header and no copy. A forwarding node parses only the destination field.

## Hand-offs
The connection's reader decodes and checks a request and queues it; the shard's goroutine serves it and writes the reply.
That is one hand-off. The mailbox has separate bounds for control messages, reads and mutations; mutations wait while the
Raft log is congested.

## Measured
`BenchmarkRead`: client and node in one process, one shard, one TLS connection, 256 reads in flight, 500,000 reads,
8 threads on a 32-core VM whose load average was 65 to 130. CPU seconds (user + system) are steadier than wall time.

| Collector | CPU seconds, three alternating runs | µs per read |
|---|---|---|
| default | 22.0, 21.0, 21.4 | 24.0, 24.4, 25.4 |
| 32 MiB ballast | 17.6, 17.0, 17.9 | 19.7, 19.7, 19.5 |
| default (earlier series) | 23.7, 23.0, 22.2 | 17.9, 18.7, 24.5 |
| GOGC=1000 (same series) | 19.7, 19.1, 17.6 | 15.7, 17.5, 25.5 |

An idle node has a heap of 6 MB, so by default it collects every few megabytes. The ballast gains as much as GOGC=1000,
and unlike it does not multiply a large heap. It lets up to about 32 MiB more garbage stay resident.

In a profile of that benchmark, the reply's direct `write` was 10% of the samples and `clock.Now` 9%: CLOCK_BOOTTIME is read
by a real system call, not through the vDSO. Neither has been changed.

6 sites of 40 nodes and 256 shards, before the ballast, on the same loaded VM: ready in 14 s; idle RSS 46 MB (largest 56); idle
CPU 3.3% of a core (median; 9.3% on the busiest node). One profiled idle node received 120 shard messages a second, which matches the
heartbeats of 6 leaders with 5 peers each; the announcements are 8 a second.
