# A restore begins a cluster generation

## Problem

A restore forks the cluster's history, and the nodes inferred from their disks which branch was meant: "a copy that has served without this peer has superseded it".
Bugs 103 to 142 are mostly patches of that rule, and several broke another. [Bug 140](bugs/140-removed-nodes-overrule-site.md) showed that no rule exists: two restores in either order leave the same disks and messages.

## Decision

The administrator says it. `generation begin` draws a random ID for the cluster file and the restored directories, and `generation join` copies it to those of other machines.

**Invariant: no message passes between two generations.** A node opens only a directory of its file's generation, and the handshake refuses another.
`TestRandomReturnsOfNodesThatMissedARestore` checks the consequence over three restores per seed: the restored nodes lose no command and keep their disks, whatever the others do.

| Question | Chosen | Rejected |
|---|---|---|
| Counter or random ID | Random | A counter in the backup gives two restores of it the same value. |
| One command or two | Two | One would have to guess whether the cluster file is the backup's or already new, and each machine could draw its own ID. |
| Where in the handshake | An extra ALPN name that the server reads from the ClientHello. On a mismatch it selects a name that tells the client the cause. | In the version's name, which gives the alert of a version mismatch. In certificates, which would all need reissuing. A first frame, which costs a round trip. |
| A node that missed the restore | Refused, until it is emptied | Emptying itself: a wrong cluster file would destroy a current disk. |
| A repeated `begin` | Keeps the ID while `identity.json` names the directory's own inode and no node has started | A plain flag: if the backup itself was marked, its next restore would keep the generation. |
| The wrong directory | The original, by its `origin` file, needs `--in-place` | The witness file cannot be compared without opening the Raft log. |

## What was deleted

`hasServedWithout` and all that used it: the verdict field `has_missed_restore`, the obedience to removed leaders, `hasMemberJoined`, `isJoiningWithout`, the overruling by a third node, and the withdrawal of a stored site removal.
I had overlooked a second inference: disks that were behind their witness files served if all other sites agreed, which only a restore of all sites causes. They are now unproven.
The first start after a declared restore clears a witness file of another generation. The file therefore stores the generation; without it, `join` alone passed as a second restore.

## What the deletion broke

With the rule deleted and restores undeclared, 12 seeded tests failed. Seven only stayed suspended, which is the intended answer to an undeclared fork. Two showed the new treatment of removed nodes. In three, the abandoned branch committed again. Two symmetric rules remain for those:

- A node does not start while a peer of a diverged site history answers and no agreeing peer serves (`isContested`, `TestUndeclaredForkServesInOneBranchAtMost`).
- A copy that has not met a peer since refuses it if their histories share no run.

The record `is_unmet_since_copy` also stays, because a late copy needs it to count a majority of copies ([bug 116](bugs/116-late-restored-node.md)).

## Cost

One command per restored machine, a new cluster file on every workstation, and emptying each node that missed the restore. The witness record grows by 32 bytes after a restore. The handshake has no further round trip.

## What remains

A majority that missed the restore serves the mounts that missed it too: none of them has seen anything new. Commands cannot tell whether all copies are from one backup; the comparison of histories still judges that.

With `-disk-seeds 10`, seeds 4 and 7 of `TestRandomStartsOfSitesOnOtherMachines` end with a suspended site, on this version and on 10fae959 alike. In seed 4, two rebooted machines have their own disks rejected
after they have run on copies, which is the symptom of [bug 128](bugs/128-disks-rejected-after-copies.md). No restore is involved, so generations do not change it.

## One deletion too many

The exchange of verdicts with a removed node that serves in another history was deleted with the inference, because it seemed to serve only that. It is also how such a node learns that its disk lacks a state which
the site has seen. Without it, two removed machines that returned on the disks of an undeclared fork confirmed each other, and served their files to new mounts: a stale read that 10fae959 does not have.
`TestRemovedNodesThatMissedARestoreDoNotSuspendTheSite` failed for it in 9 of 47 runs under load, and with 20 new mounts instead of one in 10 of 10. The exchange is back. The site still ignores the removed nodes' verdicts.
Obeying every removal would also have stopped them, but would let an abandoned branch stop the nodes that it has removed (bug 137).
