# Bug 535: `unseal` copies a future `mtime` to `ctime`

**Found by** the independent tester of the core (a model), by reading.

**How it showed.** A file above 64 KiB whose `mtime` was a year ahead had that `ctime` after `unseal`.

**Cause.** `unseal` commits the slices with the old `mtime`, and a commit raises `ctime` to its `mtime`.

**Fix.** The commit uses at most the time of the seal. A later `mtime` is set afterwards, which costs one more mutation for such a file.

**Test.** `TestUnsealKeepsAFutureMtimeOutOfCtime` and `operator/unseal_sets_future_ctime` (Linux 7.3.0-fc-v892).
