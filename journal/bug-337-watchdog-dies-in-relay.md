# 337: a watchdog that is killed while it relays hangs its mount (open)

**Found by** the independent tester of the last fixes (a model), with two faults: a paused mount with dirty pages, and `SIGKILL` or `SIGSTOP` of its watchdog during the relay (Linux 7.3.0-fc-v793).
The resumed mount, and other mounts' reads of that file, block until `umount -f`. It comes from the fix of [311](bug-311-paused-mount-pages.md).

**Cause.** The relay's `owner` stays `relayReading`, so the mount takes no request. It resets that only after the watchdog has exited, whose threads wait for write-backs that only the mount could answer.

**Not tried.** Resetting `owner` at the first sign of the watchdog's death is not enough: a request that it has read and not queued would never get a reply. The mount could abort its connection instead, which loses its unsaved writes.

**Test.** `watchdog_killed_in_relay_hangs_mount.py` fails.
