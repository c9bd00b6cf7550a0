// Package session is a mount's side of the shard protocol: it finds leaders, repeats requests,
// keeps the lease caches and acknowledges recalls.
//
// A Connection holds the sockets to one site. A Session is one mount ID with its own leases. Any
// number of sessions can share a Connection, and each costs one goroutine.
//
// Invariants:
//   - Every reply passes through its shard's lease.Cache on the connection's reader goroutine,
//     whether or not a caller still waits for it.
//   - A recall is acknowledged only after every Handler invalidation that covers it has returned.
//     Its handling never waits for a request.
//   - A request fails for lack of an answer only when no leader of its shard has answered anything
//     for fragment.RefusalTimeout. It is never failed for being slow.
//   - A grant without a lease answers only calls that began before its request was sent.
//   - No lock is shared by two shards on the path of a cache hit.
//
// journal/client-sessions.md explains the design.
package session
