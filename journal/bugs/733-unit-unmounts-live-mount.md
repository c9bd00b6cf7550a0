# Bug 733: the mount unit aborted a live mount

**Found by** the independent tester of the clients (a model). With the tree already mounted, the unit's start failed, and an application's save then failed too. An ordinary stop unmounted the file system beneath.

**Cause.** systemd runs `ExecStopPost` in both cases, and that unmounted whatever was there by force.

**Fix.** It unmounts only if `statfs` reports a dead connection. The tests run the unit's command without systemd.

**Tests** (Linux 7.3): `TestMountUnitRemovesOnlyADeadMount`; `clients/failed_unit_start_aborts_live_mount`.

**Superseded:** the unit [no longer unmounts](../stopped-mount.md). `TestMountUnitNeverUncoversTheDirectoryBelow` has replaced the test.
