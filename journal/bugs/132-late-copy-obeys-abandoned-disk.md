# Bug 132: a late restored node obeyed one that had missed the restore

**Found by** the independent tester of operations (a model). The two started together in a serving site of 12 nodes. Their common shards stayed without a leader, and `status` named no cause.

**Cause.** Only a copy that had served ignored such an objection. Neither node could be rebuilt, because those shards needed one of them.

**Fix.** A copy also ignores it if a peer that has confirmed the copy serves in a site history from which the objector's has diverged ([bug 129](129-idle-peer-agrees-with-abandoned-disk.md)).

**Cost.** None.

**Tests.** `TestLateCopyIgnoresANodeThatMissedTheRestore` and `operator/status_omits_cause_in_large_site` fail without the fix and pass with it, on Linux 7.3.
