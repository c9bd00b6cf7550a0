# Lease granularity, and the mutator's own lease

## Problem
A path walk needs the attributes and one entry of every directory on it, from a cache. Saves change a
directory several thousand times a second. A recall across the WAN costs 150 ms.

## One lease per fragment
The first design had a directory lease that also covers its files, and per-name leases for contended
directories. Neither was built:
- A file and its directory move in different batches, and a rename can put them in different shards.
  A lease that covers both needs a rule for each such case. A lease per fragment costs a map entry.
- A per-name lease saves the lookup in a contended directory, but not the GETATTR that the kernel
  sends for the permission check. That reply has the directory's times, which change with each
  create. The reader would pay one round trip instead of two, not none.

[path-leases.md](path-leases.md) later added leases on the permissions and on missing names.

Instead the owner withholds leases only while mutations stream in (less than 25 ms apart), for three
times as long as the last recall took.

## The mutator keeps its lease
Recalling the mutating mount would cost each save a reread of its directory, and a second WAN round
trip if the directory is remote. Options:
1. Keep the lease and patch the cache from the reply. Wrong by itself: between the apply and the
   reply, another mount can see the new name and tell a process on this mount, whose kernel still has
   the old one.
2. As 1, but the owner recalls the mutator before it answers anyone else. Correct, but every first
   read after a save waits for a recall, or 3 s if the mutator has died.
3. The mutator stops using the affected names before it sends (chosen). The request names the lease by
   its stamp. If the mutator gave up and took a new lease meanwhile, the stamps differ and it is recalled.

The same code runs in the mount and in the peer shard.

## Renewal during a recall
The first design stopped renewing a session with an overdue recall. A busy session always has some
recall outstanding, so that needs a second timer. Here each renewal lists the outstanding recalls, and
the holder processes them first. A recall is effective at the horizon that the session had when it was
made, and the heartbeat doubles as its retransmission.

## After a failover
Holders could reassert their leases. They discard them instead and revalidate by version on the next
use. That is one message per holder whatever the number of leases, and it costs each cached fragment
one small read.
