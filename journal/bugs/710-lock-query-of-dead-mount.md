# 710: a dead mount's lock blocked SMB reads and writes for good

**Found by** the independent tester of the connectors (a model). Samba calls only `F_GETLK` before a read or write.

**Cause.** Only a request for a lock made the owner check that the holder lives.

**Fix.** A query starts the same watch, so the lock ends about 3 s after the first one.

**Tests.** `TestLockQueryEndsTheLockOfASilentMount`; `clients/dead_mount_lock_blocks_samba`.
