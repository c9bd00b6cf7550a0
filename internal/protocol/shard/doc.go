// Package shard is the leader of one shard at one site: it serves mounts, acts as their proxy for
// fragments that other sites own, and runs handoffs, transactions and path pins with its peers.
//
// A Leader lasts one Raft term, does no I/O and is driven from one goroutine. Each request and each
// background activity is a task (see package task), so state changes only while a task waits, and
// a seed replays a run.
//
// The Leader only dispatches. Its components each have one job and their own state, and newLeader
// creates them in the order of their dependencies. Several of them share a lease.Table, a lease.Cache
// and the trackers of package placement.
//
// Invariants:
//   - Nothing is read for a caller, granted or acknowledged without the Raft leader lease.
//   - Before a command changes what a read lease covers, the fragment is frozen, so that nothing is
//     granted, and its leases are recalled. It stays frozen until the command is applied.
//   - Until the holders of earlier terms have discarded their leases or expired, the leader changes
//     nothing that they may have leased and acknowledges no recall of it. That is everything, unless they have a lease.Summary.
//   - A holder gets a lease only after a log entry that enrolls it, or lists it as a candidate, has been applied. Mounts share such entries.
//   - A peer's session is renewed only after a ChangeHolderRegistry of this term that no suspension has followed.
//   - Reads never wait for a mutation: on a frozen fragment they are answered without a lease.
//   - Every wait depends on a named peer, and ends with CODE_UNREACHABLE when that peer has not
//     completed a round trip for fragment.RefusalTimeout, or its site for fragment.CutTimeout.
//     A mutation that will need such a peer is refused then, whatever it is waiting for.
//
// A function that returns a failure returns nil on success, and otherwise the reply to send.
package shard
