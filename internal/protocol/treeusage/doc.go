// Package treeusage sums what one site owns below each directory, and decides which directories have exceeded a quota.
// It has no clock, lock or goroutine, and stores nothing: each leader derives its part from its replica's rows.
//
// A site owns or pins the whole path of each fragment that it owns, so it needs no other site for its sums. Each shard
// reports what it has below a directory to the shard of that directory, which passes the total on to the parent. The
// exceeded limits travel the opposite way. See journal/tree-usage.md.
//
// Invariants:
//   - Reports have absolute values, so a lost, repeated or reordered message, a failover or a handoff leaves no lasting error.
//     Once changes and faults have ended, each total equals the sum of the site's rows below its directory.
//   - A total has each change that is older than the earliest GetOldestChange of the site's shards, if all are complete.
//   - An exceeded limit only refuses mutations, as a full disk does. No saved byte depends on this package.
package treeusage
