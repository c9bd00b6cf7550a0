// Package relay lets several nodes serve the reads of one hot shard, as one more level of leases.
//
// To the shard's leader, a Relay is a mount: a holder.Session. To mounts it is a second grantor, with its own
// lease.Table. It does no I/O, is driven from one goroutine, and stores nothing durable.
//
// Invariants:
//   - A relay answers only from its own leases. It declines everything else, and the mount then asks the leader.
//   - It fetches only by Load, which never waits for a writer or a mutation, so no recall waits for a relayed read.
//   - A mount's session ends before the relay's own, for each owner site.
//   - It recalls the mounts' leases before it renews them again, and acknowledges a recall when they have ended.
//
// journal/lease-holder.md explains the design.
package relay
