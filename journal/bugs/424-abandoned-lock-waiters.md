# Bug 424: lock requests that had timed out kept later ones from a free lock

**Found by** the independent tester of the connectors (a model). With five `flock -w 5` a second and one holder for 7 s, over 113 of the 125 jobs after the release timed out.

**Cause.** An interrupted waiter kept its position for up to 1.5 s. In that time the next one timed out and left its own.

**Fix.** A blocking request that fails withdraws its position, which costs one message in the background. The positions of a dead mount still expire, all at once.

**Tests:** `TestInterruptedWaiterLeavesTheQueue`; `clients/abandoned_waiters_block_free_lock`.
