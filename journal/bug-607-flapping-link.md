# Bug 607: refusals took over 5 s on a flapping link

**Found by** the history checker, and reproduced by the independent tester of known issues (a model). With a link down for 1 s and up for 0.16 s in turns, calls were refused after 6.6 and 7.8 s.

**Cause.** Only the current silence counted, so each contact restarted the timeout of a call that needs many round trips.

**Fix, in part.** A shard adds up the silences of at least 0.8 s, of both its peer and the gateways, while contacts of at most 1 s separate them. From 3 s on, it refuses
requests during each such silence. The same calls are refused after 3.2 s. A node with a starvation allowance of 1 s or more adds up nothing.

| Option | Why not |
|---|---|
| Count the site as unreachable until 3 s of contact | That also fences its writers, and delays the first calls after the heal. |
| A deadline of 4.5 s for each call that has met a silence | It refuses calls after one gateway's failover, which must cause no error. |

**What remains.** Shorter outages or longer contacts can still delay a call and then refuse it. They look like a failover or an overload, which must not be refused, and a later cut
still takes 3 s to detect. System calls that need many requests to a third site, or that the kernel queues, are unchanged. The refusal after 14.6 s of `bench promises --seed 77101` was not rerun.

**Cost.** On such a link, calls are refused that could have succeeded slowly: one of the script's ten did, after 7.8 s.

**Tests.** `TestOutagesOfFlappingLinkAddUp`, and `test/bugs/known/late_refusal_on_flapping_link.py`.
