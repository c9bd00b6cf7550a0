# Seeded simulation

## Problem
The shard protocol was written before any of it ran. Its failures need a particular order of delayed
messages, leader changes and handoffs, which real processes reach rarely and never twice.

## The checker
Porcupine searches for a linearization of a recorded history. It was not tried here: refused mutations
never return, a buffered write can be lost by a fence, and rename atomicity needs the whole tree as one
object. The simulation sees every apply, so it constructs the linearization instead. A mutation takes
effect on a reference model when the coordinating leader applies it, and each read must match a state
within its call. This is linear in the history and stops at the faulty read. A wrong choice of instant
could only give a false alarm. The instant is the leader's apply, not the first replica's, because a
follower can apply while the leader still answers with the old state.

At each mutation the checker also reads every mount's cache, paused mounts included.

## Bugs found
Seeds replay only on the commit that they failed on.

| Found by | Bug | Fix |
|---|---|---|
| Seed 1477 | **Stale read.** A lease that a mutation keeps gets no recall, so an older grant that arrived after the mutation and an eviction was cached for good. | `BeginMutation` rejects grants up to the kept stamp. |
| Reading, then `TestDelayedPushDoesNotReviveDeletedDirectory` | **Stale read.** A pushed grant that was delayed until its fragment had moved to its home and been deleted was accepted: the home keeps no tombstone. | Grants are compared with `locateFragment`, which knows that deletion. |
| Seed 5575 | **A refused mutation was applied after the next one.** An older unresolved mutation held the floor down. | `pb.Abandoned`. Making the mount wait for the older mutation was rejected: that one can be waiting for the mount's release. |
| Seeds 5018, 5154 | **Deadlock** until the 5 minute fence. After a lost reply, a repeated `AcquireWrite` queued behind the request that was recalling it. | The current writer does not queue. |
| Seeds 106, 250 | Directory renames were refused without a fault: floors were checked on ancestors, which a mount's floor does not cover. | Only changed fragments have histories. |
| Seeds 641, 836, 1166 | An exchange moved a local fragment below a remote directory without pinning it. | Every new link requests its anchor. |
| Seed 804 | Refusal after 5.6 s: a site whose replies were lost kept its session, so a recall added 3 s to a fence. | A suspect peer is not renewed. |
| Seed 1284 | Refusal after 6.0 s: a request waited 3 s for the writer of a site that had already been silent for 3 s. | Such a mount is fenced after two probes once its site is unreachable. |
| Seed 103332 | Refusal after 5.13 s: the mount counted from its first unanswered heartbeat, and a leader answers for 0.8 s without a majority. | It counts from the last answer. |
| Seed 107490 | A move failed with "extent not found" when the file left during the gathering of its extents. | That is no failure. |
| Seeds 6, 8 | The anchor request of a deleted directory was retried forever. | The revocation record is dropped. |
| Seeds 1, 29 | The gather request of a truncated file stayed after its release. | It is always deleted. |
| Reading; never reproduced | A participant could take the stamp of another site's intent for its own. | The site is compared too. |

Three more missing pins (seeds 251, 955, 1041) were not traced to their cause. None appeared in any run
after the exchange fix, which also requests anchors for directories created from another shard.

## Wrong guesses
- The first model mount released any write lease that a probe named. Two writers then took 90 leases
  without a write. The second released after four probes, which hid the `AcquireWrite` deadlock and one
  in the proxy's joined reads that real mounts found first. It now does so only after a refusal.
- The first fsync mutant acknowledged the leader's own log writes early. It crashed Raft at start, which
  proves nothing. With only the followers' acknowledgements early, the random runs first reported the
  loss as a stuck request: comparing commands by log index misses an entry that a new leader's empty
  entry replaces. A new leader's rows are now compared too, and one fault cuts the power just after a commit.
- The epoch comparison in `applyRelease` has no mutant. `leader.moves` keeps a fragment from leaving between
  staging and release, so the comparison is a second guard that no run is expected to reach.
- The first Spin lease model had not finished at 34 million states. Two grants per level, renewals that
  arrive at once and dropping useless messages leave 3.7 million, and all variants still fail.

## Result
Seeds 100000 to 109999 gave two violations at `f6a7bc0` (103332 and 107490 above) and none at `9dd9f72`.
That run took 525 s on 10 cores of a loaded machine: 162 simulated hours, 7.6 million requests, 419,142
handoffs, 192,798 transactions, 93,492 answers from pins and 4,725 fences.

The directed runs at `9dd9f72`: 35 steps of a handoff (280 runs) and 51 of a rename (612 runs). Of 3,000
handoffs held at one step and cut, 2,770 stayed usable when the transfer was lost, and all at the other
four steps. Releases are paced, so only 230 can wait after their release; the others wait behind them.

## Known limits
- A path is pinned just after an install or a revocation. A cut in that window leaves it unpinned, so
  availability by path is checked only for cuts at rest.
- If the message that removes an unused pin is lost in a cut, the owner keeps listing the site, and a
  rename or chmod of that directory needs the site once more.
- In 5 of 450 runs that allow no refusal, a rename or an attribute change of a contended fragment took
  5.1 to 6.9 s. The cause was not traced. Conflicting transactions have no priority by age.
- Wiped and rolled-back disks are left to the tests of `raftsim`.
