// Package extent stores the immutable bytes of files, copies them between sites and collects them.
//
// A client, in a mount or a node, talks only to the Service of nodes at its own site. An extent's
// replicas at a site are the extent set of the extent group that its ID hashes to (block.Group), which
// the site map assigns independently of the Raft groups. Rendezvous hashing
// orders them per extent; the first one that answers serves reads and is the extent's cache node.
// No Raft record describes an extent: its file's slices name the site that must keep it.
//
// Invariants:
//   - Every block that is read from a disk or a connection is verified against the writer's checksum.
//   - A put or stage succeeds only when a majority of the voters, and a majority of the voters and
//     learners together, have the extent on disk. It therefore stays on a majority when a learner
//     replaces any voter.
//   - A node does not acknowledge a put for a replica set that it knows to be outdated, and CatchUp
//     reads only logs of voters that know the learner. So CatchUp sees every put that omitted the learner.
//   - Only a voter that has caught up, and has verified its index, can prove that an extent is absent, and only while its set has no uncopied voter.
//   - A replica on a disk that is offline is damaged, not absent, and is repaired like one.
//   - A replica is freed or demoted only on a verdict that was requested after its last put or stage,
//     or after all voters have confirmed an extent of a group that the node has left.
//   - A call fails with ErrUnreachable because peers are silent, never because a transfer is slow.
//
// journal/extent-layout.md and journal/extent-replication.md explain the design.
package extent
