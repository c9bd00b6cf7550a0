# Bug 624: a refusal took 6 s when the mount's own site died during a cut

**Found by** the independent tester of the core (a model). Reproduced on Linux 7.3: with tokyo's nodes killed 2.2 s into a cut, its `chmod` and `mkdir` at vancouver were refused after 6.2 s.

**Cause.** The leader answered heartbeats while the request waited for the cut's timeout, and the mount's own timeout started at the last of those answers.

**Fix.** When the leader has been silent for 1 s and the mount has no connection to a majority of the voters, it refuses each request that is 4 s old. The same calls take 4.1 s.
A deadline without the condition of the majority would refuse slow calls in one node's failover.

**Cost.** A request that is already slow no longer outlasts an outage of the site of 1 to 4 s. Nodes that are paused or lose power must first time out their connections, which was not measured for requests to shards.

**Tests.** `TestRefusalIsTimelyWhenOwnSiteFailsDuringCut`, `history/site_failure_in_cut_delays_refusal`.

## Reads of file data

**Found by** the independent tester of the fix (a model), with the fault 2.8 s into the cut. My script had passed at 4.8 s only because its kill came earlier.

| Fault | Cause | Fix | Before | After |
|---|---|---|---|---|
| All nodes killed | Their silence started a new timeout. | A read that is 3 s old pings all nodes. From 4 s on, it is refused if the calls to each have failed for 1 s. | 5.4 s | 4.0 s |
| All nodes paused | The same | The same | 6.8 s | 4.2 to 4.6 s |
| The egress paused | The next node forwarded the read to it, and waited for that connection's timeout. | In a cut, a gateway ends the calls that it has forwarded to a former egress. | Up to 6.4 s, above 5 s in 4 of 6 | Up to 4.8 s in 9 |

With three sites, a one-way cut and the pause at 2.95 s, the last case still took 5.2 s: the interrupted attempt and its retry each searched 0.7 s for another copy. The gateway now refuses such a call at once,
and the slowest of 27 reads took 4.5 s. An unanswered ping alone refuses nothing, since that also happens in an overload.

**Cost.** Pings to three nodes instead of one during a slow read.

**Tests.** `TestWaitingReadIsRefusedInTimeOnlyIfAllNodesFail`, and `history/paused_nodes_in_cut_delay_read_refusal`, which alone covers the last row.
