# Bug 630: a paused or slow leader without a majority postponed refusals

**Found by** the independent tester of the fix of bug [609](609-overload.md) (a model), which had caused it. With three nodes paused and only the leader resumed, a refusal took 6.7 s.
With two nodes dead and a leader that ran for 100 ms of each 1.5 s, it took 16.5 s, and another site waited as long for its own file.

**Cause.** That fix assumed that a leader without a majority steps down within 2 s. Each stall of its process postpones that.

**Fix.** A node whose leader lease has lapsed for 1.4 s answers each heartbeat with `CODE_NOT_LEADER`, and none with `CODE_PENDING`. That discards a mount's evidence.
And one message no longer suffices: the node must have been seen to run for 2 s, to which each message adds at most 500 ms.

The refusals now take 3.9 and 4.1 s, and the read 3.8 s (Linux 7.3.0).

**Cost.** A node that is so starved that its majority's replies are 1.85 s old counts as failed again.

**Tests.** `TestRequestIsRefusedIfItsSlowLeaderLacksAMajority`, `TestRequestWaitsWhileTheNodeOfItsLeaderRuns`, `known/resumed_leader_without_majority_delays_refusal`, `known/slow_leader_without_majority_delays_refusal`.

## A late fence on a flapping link

The same tester showed that an owner waited up to 9.9 s for its own file, because no probe counted while the writer's site was silent. Now only a peer that reports a backlog stops the count (`TestOutagesDoNotDelayTheFenceOfASilentMount`).
With outages of 2.5 s, 3 of the tester's 14 reads still take 5 to 5.7 s, as they did before the fix of 609.
