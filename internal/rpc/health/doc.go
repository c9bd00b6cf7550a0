// Package health decides whether a node is degraded: alive, but so much slower than its peers, or so unable
// to write, that it should hold no role. It does no I/O, takes time as a parameter and is not safe for concurrent use.
//
// Each node exchanges its delays with the nodes that share a Raft group with it, and derives its own state,
// which it announces to the site. Leadership, the gateway role, extent reads and status all use that state.
//
// Invariants:
//   - No promise depends on the state. A degraded node still votes and stores, and keeps a role that no other can take.
//   - A delay counts only in comparison with the peers, so a load that slows all nodes degrades none.
//   - Delays degrade at most a third of a node and its peers, or one of them. The slowest have precedence.
//   - A node recovers only after a hold time without evidence, which doubles with each relapse.
//
// journal/node-health.md explains the design.
package health
