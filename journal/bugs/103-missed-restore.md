# Bug 103: a node that missed a restore

Found by the independent tester of operations (a model). A machine was down during a restore. At its return it either made the serving
majority discard its replicas, or rejoined and served the abandoned content.

## Cause

Disks were compared by a counter, and one verdict made a node give up its replicas. Site maps were adopted from any peer with a higher version.

## Fix

A disk has a history of runs with random IDs. Two nodes exchange Raft messages, maps and admissions only while each one's history contains
what the other last saw. A conflict does not say who is wrong: two restored nodes and an absent third look exactly like two old disks and a
current third. So nobody yields until the other side serves and leads all of the node's groups, and has a record of it. That node then
replaces its site map whatever the versions are.

A node that is objected to ignores Raft messages, with two exceptions: its witness file proves it current, or it has served from a copy
that started without the objector. My first design let any serving node overrule an objection. A rollback that only one silent peer knew of would then have left
two nodes of one group apart for good.

My first version believed a peer that said it served. A node that was paused during the restore says so for half a second, and the restored nodes could have taken its site map. Now only a
peer that leads a group with a recent majority counts. The same test showed that an overruled objection came into force once its sender had been rebuilt.

The independent tester of the storage fixes (a model) then found four gaps:

| Gap | Fix | Test |
|---|---|---|
| The rebuilt node kept its site cache, and served it for a new file with the same inode number, size and modification time | The change time must match too. A `chmod` now costs one fetch after a change of leader. | `TestSavedDataOfAnotherFileWithTheSameInodeNumberDiffers` |
| It refused snapshots, because its abandoned replicas had higher serials | States of an earlier incarnation neither refuse snapshots nor answer queries about members | `TestNodeWithLaterReplicasThatMissedARestoreIsRebuilt` |
| A restored node that restarted on its previous disk silenced its serving peers | A node that has served with one disk of a peer ignores the objection of another | `TestAbandonedDiskDoesNotStopARestoredSite` |
| A restored node that started late found no majority of copies, since its peers had served | They count as copies for each node that has not written since | `TestLateCopyJoinsCopiesThatAlreadyServe` |

## Cost

Each envelope has 9 more bytes, and a verdict up to 256 runs. If the absent node starts together with restored nodes that have not served
yet, the site waits, and `status` says which directory to empty.

## Tests

`TestNodeThatMissedARestoreIsRebuilt`, `TestNodeThatWasPausedDuringARestoreDisturbsNobody`, `TestSuspendedMajorityOfOldDisksLeavesTheCurrentDisksIntact`.
