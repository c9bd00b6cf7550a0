# Usage and quotas without a log entry

## Problem
`where -r` and `du` visit each file: 0.7 s for 20,000 files at 150 ms, and hours for a show. Nothing limited a tree.
A total must be ready for a tree of any size, whose files are in all shards of all sites, and a save must not pay a WAN round trip for it.

## Options
Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Update the ancestors in each mutation | Each save becomes a transaction with the root's shard, at another site. |
| A stored total in each directory, sent to the parent's owner | Each level costs log entries and can cross the WAN. Handoffs must carry the rows, and stored data needs a migration. A bug leaves a wrong total for good. |
| A quota ID that files inherit | A rename between quotas must fail with `EXDEV` or rewrite the tree, and setting a quota rewrites it too. It gives no totals for other directories. |
| One aggregator for each site | 33 million directories in one process, rebuilt at each failover. |
| **Each site sums its own fragments along its path pins, in the leaders' memory** | Chosen. |

## Design
- `df` already made each replica count its inode rows, from one snapshot and the later changes. It now also sums them by parent. So nothing is stored, and a failover needs no scan.
- A site owns or pins every ancestor of what it owns, and a rename revokes those pins first. So the sums need no WAN message, and `bytes_by_site` is the natural result.
- Two shards copy a map of absolute values to each other, one report at a time. Any doubt starts a new stream, which repeats the map. The exceeded limits use the same link in the other direction.
- Each value carries the time of its oldest change. One time for a whole report would never advance, because two busy shards would hand it back and forth.
- A directory without a valid pin leaves its parent's total at once. Keeping its last parent would avoid a short dip, but two such directories could form a cycle in a cut, and then exceed any quota.
- A leader can start twice in one term, so an incarnation also has its start time.
- In a cut, a side reserves a share for each site that it cannot reach. Limiting each site to its own share instead would leave five connected sites unable to use five sixths.

## Results
Two sites with 64 shards, 150 ms apart, on two shared cores. One run, and two for each depth.

| | |
|---|---|
| `usage` of 20,000 files from the other site | 0.17 s; `where -r` takes 0.72 s |
| The same while eight threads create them | median 0.20 s, at most 0.50 s |
| Age meanwhile | at most 0.83 s |
| `usage` just after a node's kill | 1.1 s, and exact |
| From reaching a limit to `EDQUOT`, at another site than the quota's, 1 level below it | 0.09 and 0.16 s |
| The same, 15 levels below | 0.28 and 0.36 s |

Those times to `EDQUOT` are from before the second of these two faults, which an independent tester (a model) found.

| Fault | Fix |
|---|---|
| Above the limit, `cp new scene` emptied `scene`: the truncation was saved, and the new bytes counted as growth. | The `open` is refused. Letting the file regain its size would need a record that outlasts failovers and moves, and would still empty a file whose new version is larger. |
| A move gave `EDQUOT` for 0.15 to 0.45 s at 75% of the quota, because the destination added its new total to the source's old one. | Each site counts with its lowest total of the last 2.5 s, which adds that time to the overshoot. Requiring the sum to stay above the limit would not do, since a long move counts some files twice all the time. |

Bug 540 is open: a buffered write learns of a reached quota only when it is saved, and its discard shortens the file below a mapping. Saving unsaved growth before a shared mapping is admitted would
turn the `SIGBUS` into an error of `mmap`, at a commit for each such call. That was not tried.

## The reports overloaded a starting site
Each new leader started its streams at once: 65,280 calls for 256 shards, also in an empty cluster. On few cores they delayed the heartbeats, leaders stepped down, and their successors started again.
An independent tester (a model) found that with the defaults of `init`. A leader now starts 8 streams at a time, and the next 8 when those are answered or after 0.5 s.

`sim up --sites 3 --shards 256` on 3 cores, two runs each, alternately:

| | Started after | First `usage` after | Nodes' CPU time and memory 5 s later |
|---|---|---|---|
| 10fae959, without totals | 1.8, 1.9 s | | under 1 s each, 0.97 GB |
| All streams at once (eb53ffa8) | not within 70 s | | |
| **8 at a time** | 3.3, 3.6 s | 6.3, 7.0 s | 18 s in all, 1.3 GB |

The calls are as many as before, at about 90 µs each. Sending one message per pair of nodes would remove most, but a shard's leader does not know which shards share a node. That was not built.

A second such tester found three more.

| Fault | Fix |
|---|---|
| Samba overwrites by `open` and `ftruncate`, which still emptied the file. | Each truncation to 0 bytes is refused. The price is that `ftruncate` to 0 frees no space at the limit, and by reading, that SQLite's `journal_mode = TRUNCATE` cannot commit there. |
| The lowest totals made a reached limit lapse for 2.7 s after each move: the decrease counted at once, and the increase a window later. | A reached limit stays reached until the sum has been below it for a window, and the sites tell each other of it. Saves are refused only while the present sum reaches it, so a removal still helps at once. Of four moves at 150 ms, three had no lapse and one had 0.8 s, in which the files count at neither site. |
| A removed site's last totals and its share counted until a failover. | Each poll forgets them. |

A later `fsync` repeated `EDQUOT`. Linux reports a write-back error to the first `fsync` of any descriptor, and then only to descriptors that were open at that time. So the repetition after a
failed `close` is right ([760](bugs/760-fsync-of-second-descriptor.md)). It was wrong after a failed `fsync`, whose bytes the close then discarded as a new loss, and after a write that had itself returned the error. Neither records an unreported loss now.

## Costs
- By calculation, about 300 bytes of a leader's memory for each directory, and 60 of a follower's.
- A new leader exchanges a report with each shard of its site. A query asks each shard for its age.
- A directory with a quota costs two small WAN round trips a second between each pair of sites, if one of them has files in it.

## Checks
`TestRandomSites` runs the package alone with lost, repeated and late messages and new leaders. `TestTreeTotalsAreExactAfterRandomFaults` compares each site's totals with the stored inodes after the protocol's random runs; 600 seeds passed.
