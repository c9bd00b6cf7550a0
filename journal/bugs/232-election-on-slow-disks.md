# Bug 232: elections did not end while all disks of a site were slow (fixed in part)

**Found by** the independent tester of the core (a model), on Linux 7.3.0. With syncs of 700 ms, a pause of one node for 2 s gave `EHOSTUNREACH` for all 32 s observed. Errors began at 400 ms.

**Cause.** A vote waits for up to four log writes in sequence, but the candidate and its voters began another election after a fixed 500 ms.

**Fix.** Both add four times the shorter of their last two log writes, each counted as at most 2 s. Leases and their vote delay are unchanged.

**Cost.** After a candidate's own failure, the next election begins that much later.

**Tests.** `TestElectionEndsWhileAllDisksAreSlow` fails without the fix. `history/failover_on_slow_disks_refuses_calls` passes with 400 and 700 ms.

**Open.** An election that needs more than about 4 s of syncs still outlasts a call: with `--kill`, calls failed for 5.1 s. A mount refuses a shard without a leader within 5 s,
as it must for a site without a majority. Telling the two apart was not tried.
