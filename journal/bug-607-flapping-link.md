# Bug 607: refusals take over 5 s on a flapping link (fixed in part)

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

The refusal after 14.6 s of `bench promises --seed 77101` was not rerun.

## The second attempt, kept

The source of the failing test shows what the first attempt had added up: a partition of 6 s, a contact of under a second, and then the cut of 2 s. No call outlasts a partition of 3 s, so counting it served no call, and cost the next ones their timeout.
An outage that reaches 3 s now clears the record. The others add up within a sliding window of 4.8 s, whatever the contacts between them, and an idle shard samples them too. The script's ten calls are refused after 3.2 s.

A deadline for each system call was not built. The kernel sends one call as several requests, to several shards, and does not say which belong together.

**Cost.** While a link has been down for 3 of the last 4.8 s, a new call is refused 0.8 s into an outage that it might have outlasted.

**Tests.** `TestOutagesOfFlappingLinkAddUp`, `known/late_refusal_on_flapping_link`.

## What remains

- An outage below 0.8 s cannot be told from the pause between two heartbeats, or from a gateway's failover, which must cause no error. A call that such outages slow down must go on, and if a cut follows after its fifth second, any refusal is late. The same holds for a call that needs
  over 1.8 s of a working link. Only refusing calls on a working link would avoid that.
- Reads of extents wait in the gateway, which counts each outage alone. Adding them up there would also have to interrupt the transfers of an open session. That was not built.

`known/late_refusal_after_short_outages` is an expected failure. Its rename was refused after 7.4 s. Its read took 5.5 s in one run, and 4.2 s in another.
