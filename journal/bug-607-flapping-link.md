# Bug 607: refusals take over 5 s on a flapping link (open)

**Found by** the history checker, and reproduced by the independent tester of known issues (a model). With a link down for 1 s and up for 0.16 s in turns, calls were refused after 6.6 and 7.8 s.

**Cause.** Only the current silence counted, so each contact restarted the timeout of a call that needs many round trips.

**Attempt, undone.** A shard adds up the silences of at least 0.8 s, of both its peer and the gateways, while contacts of at most 1 s separate them. From 3 s on, it refuses
requests during each such silence. The same calls are refused after 3.2 s. A node with a starvation allowance of 1 s or more adds up nothing.

| Option | Why not |
|---|---|
| Count the site as unreachable until 3 s of contact | That also fences its writers, and delays the first calls after the heal. |
| A deadline of 4.5 s for each call that has met a silence | It refuses calls after one gateway's failover, which must cause no error. |

**Why it was undone.** `TestReportedBugsAreAbsent/across_partition/retried_rename_deletes_the_file` then failed in 4 of 4 runs: in a one-way cut of 2 s, which a call must outlast, a rename was refused after 926 ms of silence.
It passes without the change. The attempt also left shorter outages and longer contacts as they were, and refused one of the script's ten calls that would have succeeded.

**Left to try.** A deadline for each system call that has waited through a silence which the gateways of both ends confirm. The refusal after 14.6 s of `bench promises --seed 77101` was not rerun.

**Test.** `known/late_refusal_on_flapping_link` is an expected failure.
