// Package protosim tests the shard protocol by seeded simulation. It contains only tests.
//
// One goroutine runs the real shard.Leader, state.Apply, holder.Session and Raft core of several sites,
// with simulated clocks, links and disks, and models of package volume and of the extent replicas. A run is
// a function of its seed.
//
// Linearizability is checked by constructing the linearization. A mutation takes effect on a
// sequential reference model when the leader of its coordinating shard applies it. That instant must
// lie within its call, and each read must return a state that the model had during the read.
//
// docs/testing.md lists the checks and the flags.
package protosim
