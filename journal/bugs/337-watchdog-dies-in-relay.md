# 337: a watchdog that is killed while it relays hangs its mount

**Found by** the independent tester of the last fixes (a model), with two faults: a paused mount with dirty pages, and `SIGKILL` or `SIGSTOP` of its watchdog during the relay (Linux 7.3.0-fc-v793).
The resumed mount, and other mounts' reads of that file, block until `umount -f`. It comes from the fix of [311](311-paused-mount-pages.md).

**Cause.** The relay's `owner` stays `relayReading`, so the mount takes no request. It resets that only after the watchdog has exited, whose threads wait for write-backs that only the mount could answer.

**Fix.** The watchdog reads each request into shared memory. A mount that has waited 1 s for one kills the watchdog, waits for the exit of the relaying thread alone, and queues and answers the request itself.
The kernel tells whether the request is still pending, and thus whether its copy is complete. The timeout decides only when to kill.

**Rejected.** Resetting `owner` alone: a request that was read and not queued would never get a reply. Aborting the connection: it loses the unsaved writes.

**Cost.** Such a mount stalls for 1 s after it resumes, and has no watchdog until the restart. The shared memory grows by 1 MiB.

**Test.** `watchdog_killed_in_relay_hangs_mount.py` blocked before the fix. It passes 6 of 6 rounds with no store lost, also with `--stop` (Linux 7.3.0-fc-v892).
