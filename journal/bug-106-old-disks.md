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
The site map group must elect earlier, so it can still take the wrong history. In that scenario the files are intact and are served at their own site after `site accept-disks`, but no other
site confirms the site again: `reverted_machine_overwrites_current_disk.py` still fails. Asking the other sites before that election might fix it; I have not tried.

## Cost

One `pwrite` of 41 bytes per log batch. A site whose machines have all rebooted does not start in a complete cut without an administrator. A cluster of one site needs
the command after a restore or a move. The witness file must be writable.

## What remains

docs/backup.md lists the cases without any witness. They cannot be detected: every bit that the nodes can read is that of a correct earlier start.
One more case could be: a node that keeps running in isolation passes its admission to two peers that return on copies from after its isolation began. They then serve
until another site objects.

## Tests

`TestWrongDisksServeNothingAndTheCurrentOnesServeAgain`, `TestCopyOfARunningSiteNeedsAcceptance`, `TestCopyThatLacksSavesFromACutNeedsAcceptance`,
`TestRebootedSiteNeedsOneOtherSiteOrAcceptance`, `TestOldCopyFormsNoMajorityWithANodeThatIsOlder`, `TestRollbackThatNoPeerRemembersLosesNoCommand`.
