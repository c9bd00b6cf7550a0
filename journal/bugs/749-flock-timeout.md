# Bug 749: an interrupted lock request waited for all before it

**Found** as a lead by the independent tester of the clients (a model). 100 jobs of `flock --shared --timeout 1` on one remote file took 27 s.

**Cause.** A mount sends one lock request per file at a time, and sent those that were interrupted in that queue too.

**Fix.** Such a request returns without being sent. A restarted one is still sent, because of [425](425-signalled-lock-waiter.md). A call still waits for the requests before it that were not interrupted.

**Tests** (Linux 7.3.0-fc-v892): `TestRequestThatIsInterruptedBehindAnotherIsNotSent`; `clients/flock_timeout_waits_for_other_requests`, which took 18.9 s before and 4.8 s after (one run each, on a busy machine).

**A regression**, found by the independent tester of this fix (a model). An interrupted unlock was not sent either, so the lock stayed held (`clients/signal_drops_unlock`). Unlocks are now always sent.
