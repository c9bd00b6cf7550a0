# Bug 004, in part: no recorded history had full disks or membership changes

**Found by** the tester of known bugs (a model), from the list of the history checker's faults. Only directed tests covered these cases.

**Fix.** `bench promises` has the faults `node-drain`, `node-replace` and `disk-full`. They are not among the default ones, so the faults of existing seeds are unchanged, and
the default run needs neither root nor a fourth node. The checker excuses nothing during the first two. During the third it excuses only `ENOSPC`, and only for a call that stores or saves data.

The first run, with the profile `general` on three cores, was valid: 14,043 operations, 149 handoffs and 125 times `ENOSPC`. Its longest call took 6.1 s, during `node-replace`.

No history has `node add`, `node remove` or a disk with no free byte. `TestHealthySiteSurvivesPowerLossAfterEachChangeOfMembers` and `TestHealthySiteSurvivesPowerLossAfterAFullDisk` cover those with one writer.

**Cost.** About 100 s of one cluster in the tests.

**Test.** `TestPromisesHoldDuringMaintenance`.
