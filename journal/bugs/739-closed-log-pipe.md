# Bug 739: a log pipe without a reader killed the mount

**Found by** the independent tester of the clients (a model). After the terminal of `roamfs mount 2>&1 | tee` closed, the mount died with its buffered writes.

**Cause.** Go ends a process whose write to standard error raises an unhandled `SIGPIPE`.

**Fix.** Mounts and nodes handle the signal. The log lines are lost.

**Test** (Linux 7.3.0-fc-v892): `guards/closed_log_pipe_kills_mount`.
