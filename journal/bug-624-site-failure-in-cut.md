# Bug 624: a refusal took 6 s when the mount's own site died during a cut

**Found by** the independent tester of the core (a model). Reproduced on Linux 7.3: with tokyo's nodes killed 2.2 s into a cut, its `chmod` and `mkdir` at vancouver were refused after 6.2 s.

**Cause.** The leader answered heartbeats while the request waited for the cut's timeout, and the mount's own timeout started at the last of those answers.

**Fix.** When the leader has been silent for 1 s and the mount has no connection to a majority of the voters, it refuses each request that is 4 s old. The same calls take 4.1 s.
A deadline without the condition of the majority would refuse slow calls in one node's failover.

**Cost.** A request that is already slow no longer outlasts an outage of the site of 1 to 4 s. Nodes that are paused or lose power must first time out their connections, which was not measured.

**Tests.** `TestRefusalIsTimelyWhenOwnSiteFailsDuringCut`, `history/site_failure_in_cut_delays_refusal`.
