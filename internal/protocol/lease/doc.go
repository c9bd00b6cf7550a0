// Package lease implements both sides of read leases: Table for a grantor, Cache for a holder.
// Leases nest, so a peer shard has both: it holds leases from owners and grants leases to mounts.
// The package does no I/O, and takes time as a parameter. Only a Renewer is safe for concurrent use.
//
// Invariants:
//   - A lease has no timer. It is usable until the expiry that its session has for the fragment's
//     owner site. A holder counts an expiry from the time it sent the request; a grantor counts it
//     from the time it answered, plus DriftMargin.
//   - Every renewal lists the unacknowledged recalls, and the holder processes them first. A recall
//     is therefore effective at the expiry that the session had when the recall was made, even if
//     the session is renewed afterwards.
//   - A Renewer lists no recalls, so it extends no session that has one. Each session keeps its own expiry, and
//     the set of shards that share a heartbeat therefore has no effect on any lease.
//   - Grants and recalls have increasing serials. A holder ignores a grant that a recall overtook.
//   - Sessions have increasing numbers. A higher number ends all leases of lower ones.
//   - A holder that is recalled keeps its bytes and revalidates them by data_version.
package lease

import "time"

const (
	// Duration is the longest expiry of a session.
	Duration = 3 * time.Second
	// RenewalInterval is the time between the heartbeats of a session.
	RenewalInterval = 500 * time.Millisecond
	// DriftMargin covers a difference of 2% in clock rates, and the kernel's timer granularity.
	DriftMargin = 80 * time.Millisecond
)
