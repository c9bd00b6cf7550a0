# A new leader and a hung reader

## Problem

A new leader knows who has leases, but not on what. It changed nothing until every holder had answered its reset or expired. One reader that hung at a failover stalled saves in an unrelated tree for 3.5 s, against 0.4 s.
Among 1,000 machines, one is often hanging.

## Options

The successor can only use what was in the log before the grant was sent.

| Option | Result |
|---|---|
| Log a mount's first lease in each directory | Not built. A cold scene would wait for a commit per directory, on the path that matters most. |
| Grant for 250 ms, and extend once the entry is committed | Not built. It needs an expiry per lease, and the kernel would ask for each name twice. |
| Log the directories that are being written, with their readers | Not built. Reads of a library would be free, but the first save in any other directory would still stall. |
| Hand the table over in a planned transfer | Not built. It does nothing for a node that is killed. |
| **Log a mount's leases once it is quiet, and end that entry before the next grant** | A loading mount pays nothing. One that wakes pays one commit per shard, as a new mount does. |

A summary has 32 bits per lease. A Bloom filter of 10 bits would be smaller, but with 250 hung mounts its 1% of false positives each would block nearly every change.

Summaries are in the replicas' memory, not in rows. A replica that restarts or loads a snapshot has fewer, and waits as before.

**A trap.** The first design ended the earlier summaries only if the new leader had any. But a restarted leader has none while another replica remembers them, and that one could lead next.
So every leader with registered mounts logs one entry that ends all, before its first grant. A summary also includes the unacknowledged recalls, and is never made for a mount that may still have leases of an earlier term.

**Quiet** is judged for the whole mount, by a flag in its heartbeats. A scene load often leaves one shard alone for a second, and would otherwise pay its commit several times.
A mount that alternates between work and pauses has its delay multiplied by 4 each time.

## A mount that hangs at another site

Five of six mounts are remote, and a peer acknowledged a new owner's reset only when all its mounts had. This needs no log: the peer is alive, and knows which recalls are open.
After 50 ms it sends their summary, and the full acknowledgement follows as before.

## A wrong guess

The first run of `bench farm` still stalled for 3.5 s. I suspected a second failover. The summary was there, and had the directory: the shot's working sets name the frames' directories,
so a client that only read the shot had leased them by prefetching. The stage now uses a reader of another tree. A hung machine of the same job still delays that job's saves.

## What remains

- A mount that is sending requests, and hangs within about a second of a failover, has no summary.
- A second failover within 3 s finds no summary, because the first has ended them all.

**Tests.** `TestNewLeaderDoesNotWaitForAHungReaderOfOtherFiles`, `TestNewLeaderWaitsForTheLeasesInASummary`, `TestLeaseAfterASummaryEndsIt`, two variants of `spec/lease.pml`, and the stage `hung-reader` of `bench farm`.
