# Bug 764: a write after lost stores crashed the mount

**Found by** the independent tester of the clients (a model). After a lost lock had failed a store into a mapping, the next `write` ended the mount with a stack overflow.

**Cause.** `prepareChange` repeated itself after `errLockLost` unless the handle had lost a lock. A handle whose stores were discarded for another handle's lock has that error permanently, without such a lock.
The write-back of a further store takes the same path, and needs no `write`.

**Fix.** It repeats only if the handle has no failure at all. The error can then come only from a new loss of locks. The other repetitions after that error end by themselves. The fix costs nothing.

**Tests** (Linux 7.3.0-fc-v892): `TestStoresFailAfterALostLockOfAnotherHandle`, for both paths, and `clients/write_after_lost_lock_crashes_mount`.
