# Bug 882: with `--on-unreachable=wait`, an evicted mount blocked its calls and `umount`

**Found by** an independent tester (a model).

**Cause.** The wait took the nodes' refusal of the certificate for a cut.

**Fix.** A wait ends while most nodes of the site refuse the handshake and none is connected. That includes a revoked or expired certificate.

**A second refusal**, found by another tester (a model): an open without `O_CREAT` that had waited for another thread's lookup has the kernel stack of an exclusive create, and was refused instead of waiting.
The flags of the call now tell them apart.

**Cost.** A program can take those errors for absence, as after `SIGTERM` of the mount.

**Tests.** `TestEvictionEndsTheWaitsForAHeal`, `reports/evicted_mount_fails_calls`; `TestOnlyAnOpenWithCreationCountsAsAMutation`, `clients/waiting_mount_refuses_concurrent_open`.
