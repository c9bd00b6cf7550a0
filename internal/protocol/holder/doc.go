// Package holder is the lease holder's side of the shard protocol: it finds leaders, repeats requests,
// joins concurrent reads, numbers mutations, keeps the lease caches and acknowledges recalls.
//
// A Session is one mount ID with its own leases. It does no I/O, reads no clock, and starts and blocks
// threads only through its Environment. With goroutines it is safe for concurrent use; with the tasks of a
// simulation, a seed replays it.
//
// Invariants:
//   - Every reply passes through its shard's lease.Cache in Session.Receive,
//     whether or not a caller still waits for it.
//   - A recall is acknowledged only after every Handler invalidation that covers it has returned.
//     Its handling never waits for a request.
//   - A request fails for lack of an answer only when no leader of its shard has answered anything
//     for fragment.RefusalTimeout. It is never failed for being slow.
//   - After a mutation has ended with an unknown outcome, its names are read only once it can no longer take effect later.
//   - A grant without a lease answers only calls that began before its request was sent.
//   - No lock is shared by two shards on the path of a cache hit.
//
// journal/client-sessions.md and journal/lease-holder.md explain the design.
package holder
