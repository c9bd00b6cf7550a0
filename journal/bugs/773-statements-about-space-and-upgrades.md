# Bug 773: four statements in the documents were false or incomplete

**Found by** the independent testers of the operator's tools and of the clients (models), as leads. Only documents have changed. The runs were on Linux 7.3.0-fc-v892.

| Lead | Cause | Decision |
|---|---|---|
| The space of removed sealed trees returned after 5 minutes, not 45 s. | Audit hints are only in memory, and the script restarts all nodes just after its moves. With the restart, 18 MiB stayed until the first sweep. Without it, all space was free 50 s after the removal, in 2 runs of 2. | docs/operations.md describes the sweep. |
| On full disks, `fchmod` and `fchown` of a new file give `ESTALE`. | The owner has rejected the buffered create, so the file does not exist. `fstat` gives the same, and `close` gives `ENOSPC` (2 of 2). | docs/posix.md says so. Another error was not tried: the request does not tell `fchmod` from `chmod`, which needs `ESTALE` to look its name up again. |
| `--copy-at` succeeds at a site of one node, although a copy is said to be on three. | Such a site is valid, and has one replica of everything. This was not run again. | docs/sealing.md and docs/operations.md name smaller sites. |
| An upgrade by tarball keeps the previous units. | Only the package's `postinst` runs `systemctl daemon-reload`. This is from reading. | docs/deployment.md has the step. |
