# Bug 954: at a quota, a confirmed truncation was not saved

**Found by** an independent tester (a model), in the fix of [942](942-synchronous-overwrite-at-quota.md). The old bytes came back after `truncate` by path, and after the `close` of the only writable descriptor.

**Cause.** Two guesses that erred toward not saving. Any truncation by the opening thread counted as its `O_TRUNC`, and any descriptor of the file as a duplicate.

**Fix.** Both [need proof](../quota-overwrites.md): the thread waits in an open, and the file's only writable handle has another descriptor in it. Otherwise the truncation is saved at once.
The listing of descriptors also no longer waits for a thread in `execve`, which can hold a lock that it needs.

**Cost.** At the limit, one read of `/proc` for each `O_TRUNC`.

**Test.** `TestConfirmedTruncationIsSavedAtAQuota`.
