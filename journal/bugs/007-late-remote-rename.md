# Bug 007: `TestRenameOfAnUnknownThreadIsNotTakenForOneOfHardLinks` failed once

**Found by** a run of CI on Linux 7.3.0. The rename succeeded, and the test took 1.33 s.

**Cause**, inferred. The test had 100 ms for the remote rename. If that is later, the local one rightly wins: a sleep of 150 ms gives the same failure. A lookup that stalls for 1.5 s does not.
CI ran this package beside the protocol's simulation, which takes all cores. That may also explain [006](006-test-outlasts-its-lease.md).

**Fix.** The lookup is held until the remote rename has finished. CI also runs each of the two packages alone.

**What failed.** Holding it first made the test hang after a stall. The guess that the recall waits for the rename's lock was wrong: the test's own `stat` did, in `lookup_slow`.
Its name had been created without a recall, so the kernel had a negative dentry, and without a stall that `stat` sent no lookup at all. The name is now created with a recall.

**Other tests.** A sleep of 1.5 s before each change that must fall within a delayed request failed five more. Four now hold the request too, and one measures from before its call. All six pass with a sleep of 2.5 s.
In 14 runs of the package on two loaded cores, only `TestPagesAreRefusedInACut` failed, once. The inferred cause is the remainder of 314: signals restarted its refused page fault. The test now blocks them for that fault.
