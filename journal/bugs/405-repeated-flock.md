# Bug 405: a repeated blocking `flock` released the lock

**Found by** the independent testers of the mount and of the clients (models). A holder of `LOCK_EX` called `flock` again while another
process of its mount waited. The waiter entered, and one of two increments was lost.

**Cause.** A blocking request got `EAGAIN` without a message whenever its mount had a waiter, so that it would queue. `SetLock` took
that for a conversion with a conflict, and gave up the old lock, as Linux does in that case.

**Fix.** The holder of a `flock` lock skips both queues: its request goes to the file's owner as a non-blocking one. Only a real
conflict makes it release and wait. That covers the repetition, the downgrade, and the upgrade of a sole holder. Returning at once
for the same type was rejected, because only the owner knows whether the lock has been lost.

**Cost.** None measured. **Test:** `TestHolderKeepsFlockThatItRequestsAgain`.
