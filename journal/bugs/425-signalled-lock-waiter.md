# Bug 425: a lock waiter that handled a periodic signal never got a contended lock

**Found by** the independent tester of the clients (a model). Four jobs took a lock in turns. A fifth with a timer of 0.5 s and `SA_RESTART` still waited after 30 s. Two with a timer below the round trip never got a free lock.

**Cause.** The kernel interrupts the request at each signal, and sends a new one. Since the [fix of 424](424-abandoned-lock-waiters.md), each interruption gave the position up.

**Fix** (`volume/lockwaiter.go`). The same request on the same descriptor within 250 ms continues the wait, with its first time of arrival. The poll of the queue outlasts the call,
so a signal in each round trip does not prevent it.

**Rejected.** Keeping every interrupted waiter's position for 250 ms would bring 424 back at over four timeouts a second. So the first interruption withdraws at once, and only a request that has been restarted keeps it.
At first it did so for all 250 ms. The independent tester of these fixes (a model) then brought 424 back with eight jobs a second that each handled one signal. It is now 20 ms, and ends at a close.

**Cost.** A restarted request that then gives up delays the next waiter by 20 ms unless it closes its descriptor, so over 50 of those a second could still keep a lock idle. A signal handler that runs for over 250 ms loses the position.

**Tests:** `TestRestartedWaiterKeepsItsPosition` (failed three of three runs before, on Linux 7.3); `clients/signalled_lock_waiter_starves`, `clients/signalled_waiters_never_get_free_lock`, `clients/signalled_timeouts_block_free_lock`.
