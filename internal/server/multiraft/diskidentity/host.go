package diskidentity

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Host is the node's Raft groups, its log and its network. No method blocks.
type Host interface {
	GetTime() clock.Instant
	// GetEnvelope returns the envelope that goes to node next. The Host passes it to Machine.AddIdentity first.
	GetEnvelope(node uint32) *pb.RaftEnvelope
	// RequestBatch asks for a call of Machine.TakeRecord, and for the write of its result.
	RequestBatch()

	// HasLeader reports whether a group with a local replica has a leader.
	HasLeader() bool
	// ListStoredGroups returns the groups of which incarnation of this node stores a replica.
	ListStoredGroups(incarnation uint64) []StoredGroup
	// ListOwnGroups returns the groups that are stored or placed on this node. The initial nodes of a group count as its
	// placement if usesInitialNodes is set and it has no other.
	ListOwnGroups(usesInitialNodes bool) []uint32
	// IterateMembers yields the other committed members of each running replica.
	IterateMembers(yield func(node uint32, incarnation uint64) bool)
	// DescribeGroups returns the groups in which node votes, and those that this node leads with a majority that
	// excludes node and has answered heartbeats later than since.
	DescribeGroups(node uint32, since clock.Instant) (voterGroups, ledGroups []uint32)

	// HasInitialReplicas reports whether this node is in a group with which it would found its site.
	HasInitialReplicas() bool
	// CreateInitialReplicas stores those replicas durably, and calls done later.
	CreateInitialReplicas(done func())
	StartReplicas()
	// DiscardReplicas stops the replicas for good. Their rows stay.
	DiscardReplicas()
}

// StoredGroup is the membership of a group, as this node's disk has it.
type StoredGroup struct {
	Number uint32
	Voters []uint32
	// HasQuorum reports whether the voters for which isCounted is true can elect and commit.
	HasQuorum func(isCounted func(node uint32) bool) bool
}
