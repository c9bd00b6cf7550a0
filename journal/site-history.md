# A site that returns old or empty

## Problem

Disks were checked only within a site. If all nodes of a site came back from one backup, they agreed with each
other: the site owned files that it had handed over, and both owners accepted writes. With empty disks it founded
itself again and reused IDs, so an edit of a new file overwrote a surviving site's file. `status` said healthy.

A site must also restart during a cut and work on its own files. From inside, that looks exactly like a restore.

## Options

| Option | Result |
|---|---|
| Compare handoff cursors between peer shards | Exact for two owners, and needs no new writes. It misses lost saves and reused IDs, sees nothing until a shard already serves, and a restored site can count past its peer's cursor. Kept as a second check. |
| Let other sites remember each node's generation | No new writes at the source. But the rollback of one node, which its site repairs, must not condemn the site, and 240 nodes would report to every site. Not built. |
| A counter in the site map group | A committed value is never lost legitimately, and one node per site reports. A restored site that runs in a cut counts past the remembered value. |
| **That counter, with a random ID per leadership** | The remembered position must lie on the site's own history, so a fork stays visible however long it runs. |
| Always wait for all sites | Safe, but a site could not restart in a cut. |
| **Wait for all sites unless the directories are originals** | A file holds its own inode number and birth time. Its change time would also catch an overwrite in place, but a file cannot hold that, and two files are not atomic. The file is replaced every minute instead. |

A deposed leader can be told its successor's position and take it for a lost one. It therefore commits once more before it
concludes anything. The admission itself is never stored: running nodes pass it to a restarted one, so only the
restart of a whole site asks again. An objection is stored, because the cursor check would not repeat it reliably.

## Cost

`sim up --sites 3`, three alternating runs of 6cc3f01 and its parent, on a 32-core VM at a load average near 100.

| | Before | After |
|---|---|---|
| `sim up`, s | 1.2, 1.1, 0.8 | 1.1, 1.1, 1.0 |
| First `mkdir` after the restart of a site, s | 0.81, 0.77, 0.77 | 0.95, 0.94, 0.91 |
| The same during a cut, s | 3.76, 3.66, 3.77 | 5.03, 5.00, 5.01 |
| Idle CPU of a node, % of a core | 2.48, 2.56, 2.60 | 2.96, 3.04, 3.08 |

In a cut, the 2 s of waiting for the other sites precede the new leader's 3 s of waiting for their leases, although the two
could overlap. With three nodes per site, each one stores the site map group and its three commits a second. I did not
separate those commits from the gateway polls that the reports cause.

## Wrong guesses

- I took a cluster of one site to be out of scope, since nobody could contradict it. A running mount can: after a wipe, a write to its
  open descriptor replaced the content of the new file with that ID. A mount now remembers each node's incarnation and start
  generation, and sends no request to a restarted node before it has compared them.
- The history has a resolution of one second, and a `move` takes less. A copy of a running site, a handoff and a kill fit into
  one tick. That is why the cursors are compared too.

## What remains

- A rollback below the file system that starts in a cut cannot be told from a restart. It serves its own old files
  until the first contact, but exchanges no shard message, so the other sites stay correct.
- A copy from the last second before a site died, without a handoff in that second, passes.
- After the restart of a whole site, traffic with another site needs a quorum of both site map groups once.
