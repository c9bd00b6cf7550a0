# Bug 856: long paths made a tree command hang, and took gigabytes

**Found by** an independent tester (a model), with 300 to 3,000 levels of 255-byte names.

**Cause.** Each entry kept its whole path, and a batch carried those for the audit log. A node closes the connection for a message above 32 MiB, and the mount repeated it for good.

**Fix.** Entries share their directory's path, which ends after the 8 KiB that the audit log keeps. A batch is built only once it may be sent. Any request above the limit fails at once with `EMSGSIZE`.

**Cost.** One more `SizeVT` for each request. `chmod -R` of the tester's tree now adds 146 MiB.

**Tests.** `TestTreeCommandsFinishInATreeWithLongPaths`, `TestOversizedRequestFailsWithoutBeingSent`.
