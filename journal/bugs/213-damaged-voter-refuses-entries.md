# Bug 213: a damaged voter made its shard hang

**Found by** the independent tester of the fix of [bug 204](204-state-database-not-scrubbed.md) (a model). One node had a damaged row and another was down. After 64 MiB of log entries,
saves hung without a refusal, and the other node could not join with an empty disk.

**Cause.** The damaged replica applies nothing. A follower refuses entries beyond that backlog, and still answers heartbeats.

**Fix.** On a damaged node the limit is 1 GiB per group. At that limit the node exits, so calls are refused.

With 1.2 GB of saves while the other node was down, the damaged node exited after 17,838 of them, the writers were refused, and saves worked again when that node returned with its disk (one run).
If it returns empty after that point, and a log entry needs the damaged row, the shard has lost two of its three replicas and stays unavailable. That is beyond the one machine that the brief covers.

Not built: a blocked replica that drops its entries from memory, which would need no limit. The Raft library reads unapplied entries when it campaigns or applies, and panics if they are gone.

**Cost.** A blocked shard takes up to 1 GiB of memory, and keeps the node's log from being trimmed.

**Tests.** `TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt`, and the script `storage/damaged_voter_blocks_shard`.
