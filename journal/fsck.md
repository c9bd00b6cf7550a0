# Auditing a running cluster

## Problem
There is no cluster-wide snapshot. A fragment that moves during a scan is seen at two sites or at none, and an entry and its child are in
different shards at different sites. A billion fragments do not fit in memory.

## Options
None of the rejected ones was built.

| Option | Why not |
|---|---|
| Pause moves and transactions | An audit would change what it audits, and could not run during a cut. |
| Look up the child of every entry and the entry of every link | Two more reads per name at every site, across the WAN. |
| Compare multiset hashes of entries and links per bucket | On a live cluster many buckets differ, and each needs a second scan. |

## Choice
Scan each shard at all sites in ID order and cancel each entry against its parent link in a hash map. Files are usually in their directory's
shard, so what remains is mostly directories. Whatever is unmatched at the end, or when the map reaches 524,288 elements, is a suspect, and is read
again by key, three times. It is damage only if all readings show it and the last two have the same epochs and versions.

The equality matters: the test that moves a file to whichever site is being read shows two owners in every reading.

A failed extent checksum is the exception and is reported at first sight, because the node repairs the replica before a second reading.

Measured: 0.9 s for an almost empty cluster of 3 sites and 16 shards through a mount, with links of 130 to 150 ms. A large cluster has not been measured.

## Directory cycles
A cycle has an entry for every link, so the edge check passes it. Walking down from the root would cost a WAN round trip per level and a
frontier without a bound (not built). The scan instead keeps each directory's parent in a map, and searches it in linear time. At 4,194,304
directories, and at the end, it reads the ancestors that the map lacks by key, searches, and empties the map; that also covers a directory which
moved during the scan. A cycle is a suspect like any other, because renames during a scan can show one that never existed.

Every other way to be unreachable ends at a missing parent, which is a dangling entry, or at a removed directory with entries, which is now
reported from its own rows.
