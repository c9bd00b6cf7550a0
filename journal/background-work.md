# Scrub, sweep and the start of a large node

## Problem

At 37 TB and 12.5 million extents, a scrub at 16 MiB/s took 26 days, and a sweep at 128 claims a second 27 hours. Each start read the whole index before the node served.

## Rates

Both now follow from a period and the store's counters, with the old rates as minimums: 7 days for the scrub (63 MB/s at that size), and 12 hours for the sweep (290 claims a second). These are calculated; no such node was run.
The sweep is no longer what frees a group that has moved ([replica-placement.md](replica-placement.md)).

## The start

The scan has two purposes: it finds a table that Pebble's MANIFEST has lost (bug 203), and records that their segment lacks (bug 771).

| Option | Verdict |
|---|---|
| Skip it after a clean stop | Not built. Both kinds of damage happen to a stopped node, and a start after a crash is the urgent one. |
| A checksum of the MANIFEST, and a length per segment | Not built. It needs a hook into each of Pebble's version edits, and covers less. |
| **Scan a snapshot in the background** | Kept. `Open` waits for it for 1 s, so a small store fails its start on damage as before. |

Until the scan has passed, the node stores and reads, since neither trusts a row blindly. It does not prove an extent absent, confirm a touch or another node's drop, put its extents as an uncopied voter, count as current in `status`, or
deallocate anything: an index with lost rows could take a segment for empty. Damage that is found late takes the path of the index scrubber's findings.

One node with 10 million synthetic rows (833 MB of index in the page cache, 10,000 sparse segments), on 3 cores. Seconds from `sim up` until a read and a save have succeeded, alternating:

| Before | After | Until the scan had passed |
|---|---|---|
| 11.8, 9.2, 8.5 | 1.8, 1.7, 1.7 | About 7 |
