# Bug 936: a watchdog outlived a mount that was killed during its start

**Found by** an independent tester (a model), from a process that remained after `bench launch job`. It held the FUSE device and answered nothing, so each call on the mount point blocked.

**Cause.** The Go runtime discards the parent-death signal between its own start and `signal.Notify`. The watchdog also took its parent at that time, which was already process 1, for the mount process.

**Fix.** The supervising thread blocks the signal, and the watchdog inherits that mask. The signal stays pending until `signal.Notify` unblocks it. The mount's process ID is in the shared memory.

**Rejected.** A comparison of `getppid` alone misses a killed mount of which one thread still waits for a request of its own: that thread remains the parent.

**Cost.** Two system calls for each mount.

**Tests.** `TestWatchdogExitsWithAMountThatIsKilledDuringItsStart`, `clients/watchdog_outlives_mount_killed_at_its_start`.
