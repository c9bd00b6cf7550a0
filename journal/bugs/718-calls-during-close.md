# 718: calls during `Client.Close` passed its release of the locks

**Found by** the independent tester of the connectors (a model), with no fault. `Close` had released one file's lock and still saved another file. A second client took the lock and saved.
The first holder's `Truncate(0)` then succeeded, and emptied that save. A developer (a model) found the reverse by reading: a concurrent `Lock` outlived `Close`, so the next client waited 3 s for a fence, for each such file.

**Cause.** The fix of bug 703 stopped only what enters a buffer. Truncations, renames, removals and locks were sent until the session ended, and each file's locks were released on their own.

**Fix.** A lock can guard any file or name, so `Close` now saves all files, waits for the mutations in progress, refuses later ones, settles the abandoned ones, and only then releases locks.
A request for a lock checks the flag of `Close` under the mutex that `Close` takes afterwards.

The suggested check in `sendUnderLocks` would have covered only the locked file itself. Releases of write leases pass the refusal, because a mutation that `Close` awaits can wait for one.

**Cost.** Locks last until the slowest save of `Close` has ended.

**Tests.** `TestCloseReleasesLocksAfterTheLastChange`, `TestCloseLeavesNoLockOfAConcurrentCall`; `clients/client_close_lets_truncate_pass_lock`.
