# Bug 731: Client.Close left a timed-out lock waiter in the queue

**Found by** the independent tester of the clients (a model). Short jobs that dial, time out in `Lock` and close kept later ones from a free lock, as in [bug 424](424-abandoned-lock-waiters.md).

**Cause.** The withdrawal runs in the background, and `Close` cancelled it.

**Fix.** `Close` waits for it. It also ends the requests that still wait, which the first fix had missed, as the independent tester of the fixes showed. That costs a round trip, or up to 5 s in a cut.

**Tests** (Linux 7.3): `TestCloseWithdrawsInterruptedWaiters`, `TestWaiterLeavesTheQueueWithItsDescriptorOrVolume`; `clients/closed_clients_block_free_lock`, `clients/close_leaves_blocked_lock_waiter`.

**Regression, fixed.** A run of all scripts showed it again. Since bug 744, `Lock` returns at its deadline before its request has ended, so `Close` could start to wait before the withdrawal began,
and then did not count it. A request now waits for its own withdrawal while the volume closes. `closed_clients_block_free_lock` failed 5 of 5 runs before, and passed 5 of 5 after.
On a loaded machine, acd14f0, which lacks that cause, once had 1 timeout among 125 jobs; that was not traced.
