# Bug 756, in part: an SQLite connection that outlived its mount undid a later commit

**Found by** the independent tester of the clients (a model), with a kill or an orderly restart of the mount.

**Cause.** The lock ended with the old mount. SQLite created its journal by path in the new one, which had no record of the lock for the check of [743](743-journal-of-lost-lock.md). The next reader rolled those outdated pages back.

**Fix** (`fusefs/formermount.go`). If a process opens a journal or log for writing, or removes it, without a lock on its database here, the mount lists its descriptors.
A writable one on another device with the database's name and inode number makes the call fail. For a super-journal, any journal in a detached mount does; no script covers that.

**What failed first**, found by the independent tester of this fix (a model). It compared only names, and required `ENOTCONN` from `statfs`. That failed unrelated files (`clients/former_mount_check_fails_unrelated_files`),
blocked on a paused mount, and missed one that still ran after `umount --lazy` (`clients/sqlite_undoes_commit_after_lazy_unmount`).

**What remains.** The descriptors of an untraceable caller are unknown, so the same fix fails with `--untraceable`. Its requests are then those of a correct connection that takes no `fcntl` lock,
as with `nolock=1` or the VFS `unix-dotfile`, or of a restore with `cp`. Refusing each journal without a lock would break those.

**Cost.** One map lookup per open for writing, and a listing of `/proc/PID/fd` for each such name without a lock. Not measured.

**Test** (Linux 7.3.0-fc-v892): `clients/sqlite_undoes_commit_after_mount_restart`, also with `--sigterm` and `--immediate`. `--untraceable` is an expected failure.

**Open regression; no fix was tried.** The tester of the last changes (a model) showed on Linux 7.3.0 that the check takes a second running mount for a former one. A process with one database open through both
then cannot commit without `fcntl` locks. The fix stays, because the old bug lost commits. `clients/former_mount_check_fails_live_mounts` was the expected failure.

## The regression is fixed

The other mount must now be detached for the caller: absent from its `mountinfo`, or covered by another mount on the same mount point. `clients/former_mount_check_fails_live_mounts` passes.

That test alone had caused a second false error, for super-journals. After `chroot`, `mountinfo` omits the mount that contains the new root, so a job's local journals on a tmpfs counted as those of a detached mount.
The mount of `/proc/PID/root` now counts as attached. A descriptor from before an `unshare` would still look detached, so the database must also be proved to be ours: its inode number has to be a file of this file system with that name.

## Untraceable callers

A mount that replaces a dead one records that one's directory in `/sys/class/bdi`, which exists until nothing refers to the dead mount. Until then, an untraceable caller needs a lock on the database
to write or remove its journal. The inode number of that directory tells it from a later mount's with the same device number.

**Cost.** One `stat` for each such call without a lock. In that interval, `nolock=1` and a `cp` of a journal give those callers `EIO`. The interval has no end while a bind mount of the dead mount remains, or before Linux 6.5, where it stays below the new one.

**What remains.** The record is in memory, and only for the mount that was replaced: a second restart, a takeover and `umount -l` lose it. A file in `/run` would cover those, except in a container that restarts. It was not built.

**Tests.** `TestUntraceableJournalIsRefusedWhileAFormerMountIsInUse`, and the script with `--untraceable`, which now passes.

The independent tester of this change (a model) found two faults. Another untraceable connection's shared lock counted as the caller's, so a rollback journal now needs a writer's lock; that of a concurrent writer still passes.
And any name that ends in `-journal` was refused, so the check now ends if no database of that name exists. The scripts are `finds/clients/sqlite_journal_passes_by_other_connections_lock` and `finds/clients/untraceable_journal_name_fails_after_restart`.
