# Bug 926: a gateway's short pause delayed refusals on a flapping link

**Found by** an independent tester (a model). It came with `5295cd4b`, and was never released.

**Symptom.** A gateway was paused for 0.35 s on an idle cluster, and then its link flapped. Refusals took 6.2 to 9.3 s instead of 3.2 s.

**Cause.** Outages are discarded for 4.8 s after a host delay of 150 ms, so that [a launch does not look like a flapping link](../cold-site-leases.md). The meter holds a decaying peak, so one pause counted as an overload.

**Fix.** The rule also needs repeated stalls at one end: three measurements of 75 ms or more, at most 1.8 s apart. A pause of any length is one measurement. Each echo carries that result.

**Options.**

- Without the 4.8 s, the peak of a pause of 3 s would still hide the outages of the next 3 s.
- Counting rises of the echoed delay needs no new field. But it is a sum of two ends, so the noise of one would count during the decay of the other.

**Cost.** Two bytes per echo during an overload. Its first two stalls can count as outages. This was not run with 1,000 mounts.

**Tests.** `TestOnlyRepeatedStallsOverloadALink` and `TestRepeatedStallsOfTheRemoteEndOverloadALink`. The script's refusals take 3.0 to 3.3 s.
