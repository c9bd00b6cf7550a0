# 330: stores reached the file under the next holder of a lock

**Found by** the independent tester of the core (a model): a cut refused `fsync` and the unlock, another site locked and saved the file, and the queued stores then replaced that save.

**Cause.** An unlock counts whatever its outcome, and the stores waited without a write lease, so no fence ended them.

**Fix.** [321](321-stores-after-munmap.md) and [322](322-stores-of-paused-mount.md) already make that script pass. They still let stores survive a fence that only a reader had caused, so a next holder that only read
saw the file change under its lock, after a pause of the first mount (Linux 7.3.0-fc-v793). Each page now has the time of its fill. Its stores fail with `EIO` if the mount has since both released a lock on the file and acquired a new write lease.

Refusing the unlock while stores wait was rejected: the mount does not know of dirty pages, and a `close` cannot be refused.

**Cost.** Unsaved stores are lost in that case, as unsaved writes are, even if the lock did not cover them.

**Tests.** `TestStoresUnderAReleasedLockDoNotOutliveAFence`, `stores_overwrite_next_lock_holder.py` and `stores_of_paused_mount_reach_next_lock_holder.py`.
