# Bug 626: two new leaders in turn waited for the same dead mount

**Found by** the history checker with `--overlap`. After mounts and then nodes were killed, many files stalled for 3 s once more when the nodes had returned. That this was the cause in that run is inferred from its times.

**Cause.** A new leader waits 3 s for a holder that does not confirm its reset, and kept it in the registry for another 3 s. If a returning node took the leadership in that time, it waited again.

**Fix.** A mount that has not confirmed is removed as soon as its leases have expired.

**Cost.** Two log entries for a mount that returns within those 3 s.

**Test.** `TestOnlyOneLeaderWaitsForADeadMount`: a save took 3.0 s without the fix.
