# Bug 935: a delayed replay of names made `umount` fail

**Found by** an independent tester (a model), before any release had it. On a [saturated machine](../saturated-mounts.md), a program read one file of a working set and exited. When the load ended 10 s later, `umount` gave `EBUSY` in 6 of 6 attempts.

**Cause.** The waiting replays started at the first idle sample within 20 s, whether or not the mount was still in use. A worker's `O_PATH` descriptors keep the mount busy.

**Fix.** Replays that have waited for 1 s run only while the mount has an open or mapped file, which makes `umount` fail anyway. A worker checks that before each directory.

**Rejected.** A drop after 1 s without a request still starts the replay for a program that closes its files at its exit, just when the load ends.

**Cost.** After such a wait, a program that has no open file looks its names up by itself. The effect on a scene load was not measured.

**What remains.** As on an idle machine, a replay that starts within 1 s runs to its end, and a worker finishes its directory after the last `close`.

**Tests.** `TestOverdueReplayRunsOnlyWhileAFileIsOpen`, `clients/delayed_name_replay_fails_umount`. Both simulate the load.
