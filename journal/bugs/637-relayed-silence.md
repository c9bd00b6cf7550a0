# Bug 637: a node's failure refused a call while a third site relayed

**Found by** the history check with `--overlap`, once, in CI. A link had been cut for 2.5 s, and one node of each site was wiped. A `chmod` failed 0.6 s
later with "has not answered for 3.092s", which was the age of the cut, although the relay worked.

**Cause.** A gateway computed the silence of a site from the current news of its relays, and kept no time of its own. That news goes back when another node becomes the egress,
since a standby is polled every 2 s, and when a node that has just started reports no contact at all. The silence then jumps to that of the cut link. A shard's new leader inherits it, and refuses at once.

**Fix.** The link keeps the latest relayed round trip that it has known.

**Evidence.** `TestSilenceCountsFromTheLastRelayedRoundTrip` fails without the fix. A script that killed and restarted nodes 27 times during one cut gave no error on the old
program, so it was dropped. A build that logged both values showed the jump once in ten rounds of `bench promises --faults link-cut --overlap`: 2.04 s against 0.45 s on a
healthy node, 60 ms after the kill. That the failure in CI had this cause is inferred from its times.

**Cost.** None measured; one comparison per tick.
