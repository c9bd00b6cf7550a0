# Bug 347: an io_uring append gives `EOPNOTSUPP` after a failed one

**Found by** the independent tester of the mount's fixes (a model). After one `ENOSPC`, each io_uring write with `O_APPEND` and `O_DSYNC` gave `EOPNOTSUPP` (Linux 7.3.0-fc-v892).

**Cause.** Before the commit had succeeded, `Write.Finish` recorded that the kernel would raise its size. After the failure the kernel kept the old size and appended there. The mount took that offset for one of `RWF_NOAPPEND`.

**Fix.** A write with `O_DSYNC` forgets the smaller sizes only after its commit. A synchronous `fallocate` already had that order.

**Cost.** One more acquisition of a mutex for each such write; not measured.

**Tests.** `TestPreviousSizeStaysReadableUnlessTheWriteIsCommitted` and `history/rejected_ring_append_gives_eopnotsupp`.
