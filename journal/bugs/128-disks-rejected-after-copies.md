# Bug 128 (open): current disks are rejected after copies that never served

**Found by** a fixer (a model), with `-disk-seeds 8`: seeds 4 and 7 of `TestRandomStartsOfSitesOnOtherMachines` never become healthy, with and without the fix of bug 127.
`operator/rebooted_disks_rejected_after_copies` shows it on Linux 7.3 in 2 of 2 runs, and passes without the reboot.

**Cause.** A node records each run that agrees with it, also of copies that wait for their admission. It then objects to the originals. Those ignore an objection about states that never served,
but only if their witness file is from the current boot. No data is lost: the script empties the objecting node, as `status` says, and reads the file.

Another site's record has the same effect without a reboot, if the copies stop between that record and their admission. [Bug 123](123-test-discarded-admitted-copies.md) says why the record must come first.
`operator/disks_rejected_after_recorded_copies` widens that interval with a third site that stops after its agreement. In one run that then started on the copies again, the site served its saved file.
The recording site sees the same if the third site has answered too, and the copies have then saved files in a cut. If they ran on other machines, so do the originals. So they must be rejected while that third site is silent, and always with two sites.

**Tried and removed.** I let each original ignore an objection about states that had not served (`obeysObjection`). The script then passed.
But I also ran it with three more steps: the objecting node stops, the copies get `site accept-disks`, and they save the file again. On Linux 7.3 the site then served from the originals and lacked that save,
where it stays suspended without the change. In both runs the originals are untouched, and the third node has recorded only copies that were not admitted, so no rule on these three disks can tell them apart.
Waiting costs one command, and serving loses a save.

**Not tried.** Limiting that rule to originals that still have their witness files. The same pair of runs exists for those if the copies run on other machines.

**Related failures under load**, with 24 clusters on 4 cores and Linux 7.3.0, in `TestRandomStartsOnWrongDisks`. No read was wrong, and neither was tried on real processes.

- Seed 0, in 3 of 24 runs, and also before the fix of bug 129: after two copies have run beside one admitted node, running mounts refuse the originals as restored.
  That was [bug 139](139-history-of-unadmitted-copies.md), which is fixed.
- Seed 2, in 1 of 24 runs: the site does not become healthy. A later failure, 1 of 96 runs, was [bug 228](228-replaced-disk-is-never-rebuilt.md).
