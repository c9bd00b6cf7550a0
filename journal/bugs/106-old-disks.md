# Bug 106: old disks pass as current

Known as limits, and reproduced by the independent testers of known bugs and of leads (models): a copy of a site's last second, a block device that was rolled back and
started in a cut, any disks in a cluster of one site, the disks that a move leaves behind, and one node's rollback while its witness is down.

## Cause

All evidence about a disk was on that disk, or at sites that could not be asked.

## Fix

A node writes the position of each log batch to a witness file outside its data directory, but only while its site serves, so a wrong start cannot displace
the record. The file is synced once per run and holds the boot ID. In the same boot it is exact. After a reboot the whole machine may have been
rolled back, so the site needs one other site. The file `phase` tells a copy of a running node from a backup. What cannot be proved waits for
`site accept-disks`. A copied node starts its replicas only with all voters of its groups, under a leader, or with a majority of copies. If it is behind its witness file,
the voters do not suffice: they may have crashed before they stored its last position.

A file in `/run` would have needed an administrator after each power loss of a cluster of one site. Acceptance for every copy would have been simpler than
`phase`, but would have added a command to each restore and move.

The independent tester of the storage fixes (a model) then reverted a whole machine while a second node lagged and the third booted late. The site was suspended, but the first two had
elected leaders, and their logs replaced that of the current disk. Shards now elect only once the site is admitted (`TestRevertedMachineWritesNothingToALaggingVoterBeforeTheAdmission`).
The site map group must elect earlier; [bug 113](113-reverted-machine.md) protects it.

### A running node vouched for copies

A node that kept running in isolation passed its admission to two peers that returned on copies from after its isolation began. A cluster of one site then served the
old version of a file, and did not recover when the current disks returned (`operator/isolated_node_vouches_for_copies`, 3 of 3 checks failed).
Such a node cannot tell whether its silent peers have stopped or served on, so its word proves nothing. Now:

- A node takes an admission that is older than its process only from a majority of admitted nodes. Otherwise it counts only confirmations that other sites have given since it started.
- Until it is admitted, it neither votes nor acknowledges in a shard, so the admitted node has no majority.
- The admitted node withdraws its admission when it sees such a majority, and reports to other sites only as a query.

I rejected dropping the admission after some time without a majority: a restore can be faster than any timeout. My first version had no withdrawal. Nothing wrong was served, but the
running node gave mounts the history of the copies, and they then refused the current disks.

### Empty disks were founded during an upgrade from format 1

Format 1 recorded no other site. The upgraded sites refused new disks of a site that they had listed, but `site accept-disks` made those count as current. They were recorded, and the real disks
were rejected for good (`operator/emptied_site_serves_after_upgrade --accept`, which now passes on Linux 7.3).

A history now says whether it began on empty disks. A site objects to such a history of a site that it had listed before its upgrade, and does not record it.
The flag is on the founded history, not on the upgraded one: a history that format 2 began has neither, and must be accepted.

Rejected: scanning the shards for fragments of that site, to tell it from one that was only listed. Finding none proves nothing about the root's site or a third site's entries.
A site that never ran is removed and added instead, which gives it a new number (`operator/listed_site_is_added_after_upgrade`). Sites that are silent during the command object when they return.

## Cost

One `pwrite` of 41 bytes per log batch. A site whose machines have all rebooted does not start in a complete cut without an administrator. A cluster of one site needs
the command after a restore or a move. The witness file must be writable.
The same wait applies in a complete cut if two of three machines have rebooted, or one has while another is down.

## What remains

docs/backup.md lists the cases without any witness. No fix exists for them. Take two executions:

- A: the nodes stop in state S, and start again. No other site, node or mount answers.
- B: they stop in S, start, save a file, and stop. Their machines are reverted to S, with the witness files and boot IDs, and start. Nobody answers.

From the last start on, a node reads the same disks and receives the same messages in both. Its clock is later in B, but A may have paused as long. So it decides alike. It must serve in A,
because saved data has to survive a restart and a site has to work in a cut. So it serves in B. Only state outside the reverted machines breaks the symmetry, which is what a witness is.
`operator/reverted_site_without_witness_serves` runs B on Linux 7.3 and reads the old version; with the witness files left alone, the read is refused. A reverted machine whose only informed
peer is down is the same argument for one shard, where A is a power loss that one node does not survive.

The argument also holds if other sites answer at the last start. Let B save and crash before any of its messages has arrived, which a site that works in a cut must allow.
The other sites are then in the same state in A and B. So some interval before a stop always remains. Its length, a second, is a choice: more frequent reports or a final one at SIGTERM
would shorten it, and I have tried neither. [Bug 118](118-reverted-machine-outvotes.md) was a case in which a witness answered and was ignored.

Each limit of docs/backup.md is such a pair. In A the site must serve, in B it has old disks, and from the last start on its nodes observe the same:

| Limit | A, in which it must serve | What B adds, unseen |
|---|---|---|
| Machines rolled back with their memory | The site's processes pause or restart during a cut. | Saves, and the rollback |
| Machines that a site has left | They stop, and start again during a cut. | Copies of their disks serve on other machines meanwhile. |
| One site, or disks and a cluster file from before the first `site add` | The only site of a cluster reboots. | Saves or the `site add`, and the rollback |
| A copy on other machines | The documented move: the source stopped at the copy. | The source started again in a cut, and saved. No message of that run has arrived anywhere. |
| A rollback to the last second | The site crashed at that state. | Saves that no report had covered yet |
| One machine, beside a lagging and a dead node | A power loss, after which one node stays dead | Saves on the reverted and the dead node |

Refusing A instead would break P1's restart, work in a cut, or the loss of any one machine. A counter in hardware that no rollback reverts would be a witness, but a virtual machine's is reverted with it, and the brief assumes none.

### Why a site that reboots in a complete cut waits

Replace the restart in A by a power loss, and the revert in B by one of the machines' disks alone. Both have a new boot ID, the original `origin` inodes, and witness files that match, so the same
argument applies: current disks cannot be told from old ones. Here the choice is open, since only one of the two can be had. Serving in B gives a file that the site has
since handed over a second owner, and waiting in A costs one command. So the site waits. A cluster of one site has no second owner to fear and nobody to ask, and serves.

## Tests

`TestWrongDisksServeNothingAndTheCurrentOnesServeAgain`, `TestCopyOfARunningSiteNeedsAcceptance`, `TestCopyThatLacksSavesFromACutNeedsAcceptance`,
`TestRebootedSiteNeedsOneOtherSiteOrAcceptance`, `TestOldCopyFormsNoMajorityWithANodeThatIsOlder`, `TestRollbackThatNoPeerRemembersLosesNoCommand`, `TestRunningNodeDoesNotVouchForTwoPeers`,
`TestUpgradedSiteObjectsToAFoundedHistoryOfAnEarlierSite`.
