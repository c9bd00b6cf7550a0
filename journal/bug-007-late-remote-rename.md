# Bug 007: `TestRenameOfAnUnknownThreadIsNotTakenForOneOfHardLinks` failed once

**Found by** a run of CI on Linux 7.3.0. The rename succeeded, and the test took 1.33 s.

**Cause**, inferred. The test had 100 ms for the remote rename. If that is later, the local one rightly wins: a sleep of 150 ms gives the same failure. A lookup that stalls for 1.5 s does not.
CI ran this package beside the protocol's simulation, which takes all cores. That may also explain [006](bug-006-test-outlasts-its-lease.md).

**Fix.** The test is no longer parallel, and CI runs each of the two packages alone, as the README's command does. Its delay and assertion are unchanged, so a stall of 100 ms can still fail it.

**What failed.** Holding the lookup until the remote rename had finished made the test hang after a stall, probably because the recall then waits for the rename's lock.
