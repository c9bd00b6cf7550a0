# Bug 214: `status` advised to discard a disk that the site needed

**Found by** the independent tester of the fix of [bug 204](204-state-database-not-scrubbed.md) (a model). With one node down, `status` told the operator to move the directory of a damaged second node aside. The shard then had no leader.

**Cause.** The remedy requires a leader for each shard. That held because of the damaged node's own vote.

**Fix.** A running node says to keep it running. The remedy requires that it has exited.

**Cost.** None.

**Tests.** `TestNodeWithDamagedRowVotesWhileTheSiteNeedsIt`, and the script `storage/remedy_of_voting_node_stops_site`.
