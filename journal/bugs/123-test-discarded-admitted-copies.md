# Bug 123: `TestRandomStartsOnWrongDisks` failed now and then

**Found by** a fixer (a model), in one run under load. The site stayed suspended with `site2 has seen a state that the disk of site1-2 lacks`.

**Cause.** The test, which takes the disk that last changed the witness file as the current one. It ended a cut and stopped the nodes at once. Two of them ran on complete copies, which the other site recorded
in that moment, before they had served. The test then deleted the copies. A sweep over that delay, from 0 to 230 ms, gave the same in 5 of 24 runs on Linux 7.3.

The order is needed. If copies served before they were recorded, a cut in between would let the originals pass as current.

**Fix.** The test ends the cut after it has stopped the nodes. `TestCopiesThatStopDuringTheirAdmissionServeAgain` covers the moment that it lost: the copies must serve. docs/backup.md says which disks are then current.

That the originals are rejected in this moment is listed with [bug 128](128-disks-rejected-after-copies.md).
