# 921: a restore took an older version after a clock's step

**Found** by an independent tester, a model: `test/bugs/finds/record/trash_restore_selects_older_version_after_clock_step.py`. With `--since`, a workstation whose clock was ahead restored nothing.

**Cause.** Entries were ordered by the wall time of their nodes, and `--since` used that of the mount.

**Fix.** An entry's time follows its file's change time, if that is less than 30 s ahead. Within a shard, the entries of a name keep the order of their numbers. `--since` counts from the time of the mount's site. Two sites whose clocks differ by more can still misorder a name that moves between them.

**Tests.** `TestTimesOfANameFollowTheNumbersOfItsEntries`.

**Cost.** None.
