// Package history defines the record of what clients sent to the file system and received from it.
//
// Package workload produces operations, package nemesis produces faults, and package check compares
// the merged record with the file system's promises. None of them knows how roamfs works inside.
//
// Invariants:
//   - A mutation is in the record before its call begins, so a client that dies leaves a pending
//     operation and never an effect without a cause.
//   - Every written block names the operation that wrote it, so a read identifies its writers.
//   - An operation's interval contains all its calls. Merging only ever widens an interval.
package history
