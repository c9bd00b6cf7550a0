# The trash and free space

## Problem

Puts, moves, rebuilds, `df` and the discard each computed space in their own way, and the discard took the site's oldest entries whether or not that helped.
Independent testers (models) showed that one failed disk emptied the trash (810), that it blocked rebuilds (811), filled the metadata disk (812), and that one user could empty all of it (816).

## One account

`sitemap.CountTrashAsAvailable` gives each node its share of the trash by its extent groups, and of the trash's rows if those are on its data disks. `df`, moves, copies of sealed trees
and the planner use it. A node measures two levels for itself, its data disks and its metadata disk, and each discard is for a lack on one of them.

The account lacks the bytes that a file's entry shares with that of its copy. So the successor of a repair that is still blocked also tries to free the size of that copy, which an audit decides exactly.

## What a discard frees

| Option | Why not |
|---|---|
| Discard, and stop when nothing was freed | The first round is lost for nothing, and each put starts another. |
| Trust the shared bytes that an entry records | They miss open files, a cut-off owner, and references in other shards. |
| **Audit first, with the trash ignored** | Chosen. The node asks for the verdicts on the replicas that it has online, by the path that would free them. One rule covers offline disks, restored files, snapshots, open files and cuts. |

A selection is complete before its first discard, so a lack that the trash cannot end costs no entry. A large site has about 3/N of the extents on one of its N nodes. A node therefore
remembers the entries that were of no use to it, for 20 times the duration of the scan that found them.

## Order

The user with the largest trash goes first, and of that user the superseded versions. With the class first, a flood of new names would erase everyone's earlier versions.
An entry counts for the user who removed it: by owner, one user could charge another through a writable file.

| Index | Cost |
|---|---|
| Rows by user and class | A read and three writes for each removal, and none for entries of format 4. Not built. |
| A scan of the table for each discard | An entry can be superseded behind the cursor, so each discard reads all. Not built. |
| **In the leader's memory** | Chosen. By calculation about 50 bytes per entry. It is built at the first lack of space, and dropped 5 minutes after the last. |

## Rows

The database frees deleted rows late. The earlier code counted its own discards as free for 10 s, and discarded again after that. Each shard now counts the rows that any discard has deleted, and a node counts those as
available. Once they are half of what is available, or a write waits, it compacts its database and resets the count. A discard out of order leaves files of large values partly live, and Pebble reads their minimum
age for a rewrite only at its start (`open.go` of v2.1.7), so that age fell from 5 minutes to 1 s.

## Checks

`TestRandomDiscards` runs the selection from nodes with random offline parts, under all faults. At the end it discards everything, and the freed replicas must be exactly those that the audits had predicted.
Writing that check showed a wrong bound: the sum that rejects a hopeless demand left out an entry whose other hard link had been discarded.

## Cost

`roamfs bench regression overwrites --features trash --old-features trash`, against the previous release, in 9 alternating rounds on four shared cores: the median ratios of the times were
0.85 to 1.15. Renames with 16 writers had 1.13 (4 KiB) and 1.15 (60,000 bytes), and the other ten cases 0.98 or less. Single rounds differ by a factor of 2, so this shows no cost and does not exclude one of 15%.

25,000 saves of 60,000 bytes through metadata disks of 600 MiB gave no error in one run. 31 of them took over 2 s, and the longest 3.3 s.
