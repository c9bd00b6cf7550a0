// Package core is the logic of all Raft groups of one node. It does no I/O and starts no goroutine:
// time, randomness, the network, the log and the row store are injected, so the same inputs in the
// same order give the same outputs. Node and Group are safe for concurrent use.
//
// The etcd library replicates and counts votes. This package never ticks it, and supplies the
// heartbeats, election timers, quorum check, leader lease, leadership transfer and snapshots.
//
// Invariants:
//   - A vote or an acknowledgement of entries is sent only after the log has synced it. Heartbeats
//     and their replies never wait for the disk or for an application.
//   - A leader holds its lease for LeaseDuration from the time it sent a heartbeat that a majority
//     of voters answered. A replica neither votes nor campaigns for voteDelay after it answered a
//     heartbeat or started. The only exception is the election that a leader starts after it has
//     stepped down.
//   - A replica ID is used by one incarnation of one node (package diskidentity). Leaders replace the
//     replicas of an earlier incarnation with learners.
//   - A degraded node (package health) leads a group only while no other voter is fit to.
//   - Entries that are not applied are in memory. Entries leave the log only after the store has
//     made their effects durable.
package core
