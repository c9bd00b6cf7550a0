# 921: a restore took an older version after a clock's step

**Found** by an independent tester, a model: `test/bugs/finds/record/trash_restore_selects_older_version_after_clock_step.py`. With `--since`, a workstation whose clock was ahead restored nothing.

**Cause.** Entries were ordered by the wall time of their nodes, and `--since` used that of the mount.

**Fix.** An entry records the version of its directory. The mount orders a name's entries by that, by their file's data version and by their numbers in a shard, and raises their times to match.
`--since` counts from the time of the mount's site. A first version let an entry's time follow its file's change time, which covers only 30 s. Ordering by versions alone
took a truncated file that was renamed away for the newest, so clocks still decide where no version does.

**Tests.** `TestTimesOfANameFollowTheNumbersOfItsEntries`, `TestEntriesOfTwoSitesFollowTheVersionsOfTheirDirectory`.

**Cost.** One more read of the directory for each removal and rename.
