# Bug 347: an io_uring append gives `EOPNOTSUPP` after a failed one (open)

**Found by** the independent tester of the mount's fixes (a model). After one `ENOSPC`, each io_uring write with `O_APPEND` and `O_DSYNC` gave `EOPNOTSUPP` (Linux 7.3.0-fc-v892).
