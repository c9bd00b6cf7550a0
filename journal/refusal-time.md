# Refusals when a node fails early in a cut

## Problem

`bench promises --overlap` reported refusals after 5.02 and 5.04 s. A new leader changes nothing until the cut-off
peer's leases have expired, 3 s after its election. I first took this for a limit of system calls that make several
requests, and documented it. A simulation with a node crash at every site within 4 s of a cut showed otherwise: in 9 of
600 seeds a single request was refused after 5.0 to 6.7 s. A rename, a link or a `chmod` waited for a new leader, and
only then reported the fragment or the pin that it could not reach.

## Options

| Option | Result |
|---|---|
| Shorten the new leader's wait to 3 s after the site's last contact | Unsafe. The failed node may have been the gateway, and have renewed a lease that no other node knows of. |
| Log the start of a peer's silence, so that a successor knows when its leases end | Not built. It does nothing for a failure in the first second, and adds log entries on every jitter of a link. |
| Leases of 2 s | Not built. Still 4.9 s in the worst case, and every failover would let them lapse. |
| Abort a transaction at the first refusal of a participant | Not built. It misses the waits before the prepares, such as a fence or the turn of a name. |
| The mount's shard asks the owners whether a waiting mutation needs an unreachable site | Built (`shard/refusal.go`). |

The check runs only while a site is unreachable, for mutations that have waited 200 ms. It sends the refusal and leaves the
mutation running, which is safe because any refusal has an unknown outcome. A first version looked only at owners and pins,
and left 1 late mutation in 2,000 seeds: a commit behind a transaction in doubt. With intents, 2 of 2,000 remained, both with
a cut that the mount's own site did not see. I had let the test cut single links, which the simulation does not relay and
real gateways do, so `TestFailoverInCutDelaysNoRefusal` now cuts whole sites, in one or both directions.

## An intent hid a pin

Two of 2,000 further seeds (40174 and 41973, at 39ace9d) had a directory's rename and removal refused after 5.65 and 5.42 s. I guessed at
a revocation that the cut had interrupted. The trace showed that the check ran in time, every 400 ms, and answered that nothing was in the way:
it looked at the first conflicting intent, found its coordinator reachable, and returned without looking at the pins. That coordinator was itself
waiting for a new leader. The check now covers every conflicting intent and then the pins (`TestIntentOfReachableSiteDelaysNoRefusalForPin`).

## Two late refusals in 1,500 seeds

`TestFailoverInCutDelaysNoRefusal` crashes a node of every site during a cut. At 6410b04a, `-seed 200 -seeds 3000` had two refusals after the limit. In both, a request between two sites that could reach each other was lost while their gateways failed over.

| Seed | Refusal | Trace |
|---|---|---|
| 260 | 5.018 s | Site 1 read a file of site 3, which awaited a decision of the cut-off site 2. The nodes crashed 3.76 s into the cut, just before site 3 gave up. Site 1 got the refusal only for the first repetition after the failover. |
| 672 | 5.69 s | A prefetch had to hear from site 1 that it is not the owner. Its one copy was lost, and prefetches are repeated six times less often than other requests, so that a full link does not fill with duplicates. |

Neither is fixed; bug 607 lists the first. A shorter refusal timeout would trade against refusals during a failover without a cut. Repeating a prefetch sooner while its owner is unreachable would also repeat large replies of a site that has become the owner. Neither option was built.

## A system call that first waits for a new leader

`bench promises --seed 3200205 --rtt 300ms --overlap` at 101d2a8 refused a save by rename 7.40 s into a one-way cut. A node of each site had been wiped 2.9 s
into it, so the new leaders probably waited until 6.5 s for leases that had ended at 3 s. No check of single requests can remove that wait.

| Option | Expected result |
|---|---|
| Log the remaining time of a suspect peer's leases every 500 ms | Not built. It helps only after the suspicion at 1.5 s, so the wait can still end at 5.1 s. |
| Renew a peer's session only up to a time that a follower has confirmed with a Raft heartbeat, and report that time in votes | Not built. The wait would end about 3 s after the cut, whenever the node fails. It changes Raft's messages. |
| Stop renewing a peer after 650 ms of silence, log when its leases end, and log again before the next renewal | Built (`shard/lease_ends.go`). |

The log has no common clock, so the entry holds a duration, and each replica adds it to the time at which it applies the entry. That stays in
memory: a replica that restarted or got a snapshot waits a whole lease. A new leader logs before its first renewal too, because another replica may know
of a suspension that it does not. The silence must be that of the shard and of the gateways, so a peer's failover or a backlog adds no entries.

A leader that fails before it has logged still costs 0.65 s, an election and a lease, 4.4 s in all; the third option would save 0.8 s of that.
The timeout cannot be shorter while heartbeats, and the polls of an idle gateway, are 500 ms apart.

On real processes at 150 ms, a leader was killed 2.2 s into a cut, and an `open` waited behind a local `mkdir`. Its refusal took 5.73 s before and 2.90 s after.
`TestFailoverInCutDelaysNoSystemCall` fails the leader at random times, and `TestFailoverInCutDelaysNoRefusal` no longer exempts moves.

## A read behind a local mutation

A read with `needs_lease` waits for its site's mutations of the file. One that began 2.7 s into a cut and waited for the session of a dead mount delayed the read's refusal to 5.47 s
(`TestReadThatNeedsALeaseIsRefusedInTime`). The check of waiting mutations now covers those reads. A random seed had once shown 5.03 s; that this was its cause is inferred.

## A node's own pause or restart

A rename was refused with no cut, on a mount that had been paused. The mount was the first suspect, but the text was a shard's: its leader had been
paused for 4.5 s, and took that for the silence of another shard before it learned that it was deposed. A leader that has not run for 1.5 s now
refuses nothing for 1 s (`TestLeaderDoesNotCountItsOwnPauseAsSilence`).

A read of an extent was refused 5.8 s into a cut. It had failed over to a node that started 2.6 s into the cut, and whose gateway counted its 3 s from
that start. The gateways' reports now carry their silence, and a node that has started or resumed continues the shortest one of its site.
