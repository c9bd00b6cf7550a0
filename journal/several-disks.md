# Several disks in one node

## Problem

A machine of 37 TB has a dozen disks. A node had one directory, so it needed RAID below three replicas, and any failed sync ended it.
The trap: catch-up records, anti-entropy cursors and the disk's identity are per node. A node that has lost one disk would still count as caught up, and would prove that disk's extents absent.

## Options

| Option | Verdict |
|---|---|
| One node per disk | Not built. Placement would need machines as a second level of racks, and a site would have 480 Raft peers. |
| One store, with its own index, per disk | Not built, although it was the plan. A lost index cannot say what it had, so the node would have to void its catch-ups and list all siblings' logs. Each read would ask up to 12 indexes, and logs, cursors, audits and eviction queues would need merging. Pebble also ends the process when its log fails. |
| **One index beside the Raft state, and segments on the disks** | Kept. A segment's ID has its disk's number, so no row changes, and existing segments are disk 0. |

With one index, the trap is gone rather than guarded: the row outlives the disk. A replica on an offline disk reads as damaged, which no caller takes for absence, and the existing repair queue restores it.
Cursors and catch-ups stay valid. Nothing but segments and a label is on a disk, so no library can turn its failure into an exit.

- **Offline is not stored.** It is applied when a row is read. A disk that returns counts again at once, also after a whole site has started without its enclosures.
  `fsck` counts such a replica as unreachable, because it must call nothing missing that may return.
- **The price of one index** is that its loss would cost all disks. So a disk whose label names an incarnation that the index lacks is *imported*: it gets a new number, and its self-describing records are indexed again.
  That one path covers an empty index, an index from a backup, a forgotten disk, and a crash during an attachment. Without it, an old index would count records as durable that have been deallocated since.
- **An old disk** needs nothing new: segments only grow, so the check of their lengths (bug 771) finds what it lacks.
- **Disk numbers are random**, and part of each file name. A put or a hole can then not reach another disk that is at the same path by now.
- **The probe compares the label's inode.** On paper the label's content was enough. But an older copy from the same run has the same content, and the lanes would go on writing to the files of the removed disk.
- **An empty mount point** looks like a new disk, and would fill the system disk. The index remembers how far below a mount point the last disk at each path was ([803](bugs/803-empty-mount-point.md)).
- **The site cache stays beside the index**, because it has a Pebble database. It is therefore limited by the SSD.
- A snapshot of the metadata alone from a disk's last run is detected by a segment ID that the index has yet to allocate. New segments had otherwise replaced those files
  (`TestSnapshotOfTheIndexFromTheLastRunCostsNoReplica`). If the disk has no such segment, records that were freed after the snapshot count as durable until a read or the scrub reaches them.

## Which disk gets a replica

The first version drew two disks by free space and took the less busy. That makes any three disks of three nodes that share an extent group fatal, just like the nodes themselves ([replica-placement.md](replica-placement.md)).
Now all nodes divide the extents into the same units, and place a unit by a rendezvous hash that is weighted by free space. It needs no state, and corrects itself: a fuller disk wins fewer units.

40 nodes of 12 disks, 2,048 groups, filled to 85% with 20 million extents (`TestFewTriplesOfDisksShareAnExtent`, which has 500,000 and gives the same):

| Choice | Three simultaneous disk losses destroy some data | Least and most full disk |
|---|---|---|
| Random (calculated: 2,048 × 12³ of 18.3 million triples) | 19% | Equal |
| 4,096 units | 0.04% | 68%, 96% |
| **16,384 units** | 0.12% | 74%, 91% |
| For comparison, one volume per node on the former ring | 0.8% | |

Replaced disks and moved groups add triples over time; that was not simulated. Each loss destroys more than with random placement, about 1/22,000 of the site.
Three simultaneous losses of *whole machines* stay at 17 to 19%. Letting 8 groups share each of 260 triples of nodes would give 2.6%, but each rebuild scatters 154 groups again, so it needs a planner that keeps them together. It was not built.

## Repairs

The repair queue was sequential and read block by block, which suits a damaged block but not 3 TB. It now runs 64 repairs at a time through the rebuild's scheduler, reads whole extents for an offline disk, and goes on past single failures.
One node receives all of it, so a disk of 3 TB takes up to 7 hours under constant load, by calculation. Sharing it would move whole extent groups, 12 times the data.

## Measurements

Three ext4 file systems on loop devices, with `EXT4_IOC_SHUTDOWN` as the failure, under 128 KiB saves: the disk was offline after 0.2 and 1.0 s, could be unmounted, was refused as an empty mount point,
and was online 0.9 s after its return and 0.7 s after a replacement was mounted. No save failed, no node restarted, and all files read back.

Three nodes of three disks and a mount on 2 cores and one shared disk of a busy machine. Two threads save and `fsync` 128 KiB, about 50 times a second in all, and a disk with files of 3 MiB is taken out:

| p99 of saves during the repair / in the 10 s before, ms | 17.9/17.5 | 30.4/13.7 | 15.6/13.7 | 15.5/16.0 | 20.3/24.3 |
|---|---|---|---|---|---|
| Ratio | 1.0 | 2.2 | 1.1 | 1.0 | 0.8 |

The repairs ran at 17 to 21 MiB/s. A sixth run ended with `ENOSPC`. Other programs had nearly filled the shared disk, and an unrelated simulation failed in the same minute; the free space of that moment was not recorded, and a repeat with less data did not show it.
On the loop devices, with `fsck` and a test suite on the same cores, the ratio was 3.0.

**Cost with one disk**: `bench regression` against the parent commit, 11 alternating rounds on 2 cores, gave ratios of 0.97 to 1.10 for saves and streams, with overlapping ranges. With several disks a put adds two `statfs` per disk.

## Tests

The invariant: a replica counts as durable only if it can be read, and a node never proves absent what one of its disks has had.

- `TestSeededDiskFaults` exchanges, copies, breaks and returns the disks of one store; 60 seeds passed. Its first version checked the repair queue before a failure that `Reclaim` had just found was queued.
- `TestDisksNodesAndRacksFailUnderLoad` does so with racks of real nodes during a drain; seeds 1 to 5 passed. `TestOfflineDiskProvesNothingAbsent` fails if an offline replica reads as not found.
- `roamfs bench promises --clients 1 --groups 1 --profiles general` on 2 cores, with all eight disk faults, `node-wipe` and `node-rollback`: 19,157 operations, no violation and no error.
  With `--seed 2 --faults rack-kill,rack-wipe,rack-rollback,rack-replace,node-drain,disk-unplug,disk-replace,disk-rollback,disk-misplace,metadata-wipe`, on 24 nodes: 19,697 operations, no violation and no error. The longest call took 6.5 s, in `rack-rollback`.
