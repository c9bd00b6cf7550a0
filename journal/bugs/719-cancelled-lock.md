# 719: `File.Lock` with an ended context released the shared lock

**Found by** the independent tester of the connectors (a model). The call failed, but another client could then lock the file exclusively.

**Cause.** Lock requests cannot be abandoned, so they use the volume's context. The caller's was first read after a conversion had released the earlier lock.

**Fix.** A blocking request returns before it sends anything. A conversion whose context ends during its wait still loses the earlier lock, as an interrupted `flock` does on a local disk.

**Tests.** `TestLockWithAnEndedContextKeepsTheEarlierLock`; `clients/cancelled_lock_releases_shared_lock`.
