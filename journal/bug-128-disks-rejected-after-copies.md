# Bug 128 (open): current disks are rejected after copies that never served

**Found by** a fixer (a model), with `-disk-seeds 8`: seeds 4 and 7 of `TestRandomStartsOfSitesOnOtherMachines` never become healthy, with and without the fix of bug 127.
`operator/rebooted_disks_rejected_after_copies` shows it on Linux 7.3 in 2 of 2 runs, and passes without the reboot.

**Cause.** A node records each run that agrees with it, also of copies that wait for their admission. It then objects to the originals. Those ignore an objection about states that never served,
but only if their witness file is from the current boot. No data is lost: the script empties the objecting node, as `status` says, and reads the file.

Another site's record has the same effect without a reboot, if the copies stop between that record and their admission. [Bug 123](bug-123-test-discarded-admitted-copies.md) says why the record must come first.

**Not tried.** A rebooted original could ignore such objections too (`obeysObjection`). But it may have been reverted with its witness file, and records from format 2 do not say which states have served. That needs its own analysis.
