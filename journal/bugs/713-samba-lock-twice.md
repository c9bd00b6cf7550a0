# Bug 713: two sites got the same exclusive SMB lock

**Found by** the independent tester of the connectors (a model). It happened on read-only handles, from offset 2^63, and on named streams.

**Cause.** `map_posix_lock_type` takes a shared `fcntl` lock for the first, and `posix_lock_in_range` none for the second. After `ENOLCK`, `posix_fcntl_lock` also reports success for an offset from 2^31 on.

**Fix.** The share has no named streams (bug 709). The module of [bug 715](715-samba-rename.md) has the mount take that shared lock as an exclusive one, which only root may ask for.
It refuses the high offsets, and hides `ENOLCK`.

**Rejected.** A second, writable descriptor for the lock: it has another owner, so the handle's own reads would conflict with it. Folding high offsets into the range of `fcntl`: adjacent bytes would conflict.

**Cost.** Locks from offset 2^63 - 1 fail, and so do exclusive locks in a sealed tree, as they do on a mount.

**Tests.** `TestOnlyRootLocksExclusivelyThroughAReadOnlyDescriptor`; `clients/samba_grants_exclusive_lock_twice`. That script required the first lock at 2^63 to succeed. It now also accepts the refusal of both,
and checks reads and the unlock.
