package core

import (
	"fmt"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Status describes a node.
type Status struct {
	// IsVerified is false until the peers have confirmed that the disk is current, or the node has
	// taken a new incarnation.
	IsVerified bool
	// Incarnation rises whenever the node returns with an empty or outdated disk.
	Incarnation uint64
	// Degradation is nil while the node is healthy.
	Degradation *pb.Degradation
	// NetworkDelay is the result of health.Detector.GetNetworkDelay.
	NetworkDelay time.Duration
	Groups       []GroupStatus // the groups with a running local replica
}

// GroupStatus describes the local replica of a group.
type GroupStatus struct {
	Group        uint32
	HasReplica   bool
	IsLearner    bool
	IsLeader     bool
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []Member
	// RefusesEntries means that too many entries are not applied.
	RefusesEntries bool
	// VoterIDs are the replica IDs of the voters of Members, and DurableVoterIDs those that the replica
	// would count after a power loss.
	VoterIDs, DurableVoterIDs []uint64
}

// ListDurableVoters returns the nodes of DurableVoterIDs.
func (status GroupStatus) ListDurableVoters() (nodes []uint32) {
	for _, replicaID := range status.DurableVoterIDs {
		nodes = append(nodes, getNode(replicaID))
	}
	return nodes
}

// Member is one replica of a group.
type Member struct {
	Node        uint32
	Incarnation uint64
	IsLearner   bool
	// The remaining fields are set only on the leader.
	IsActive   bool // answers heartbeats
	IsCaughtUp bool // has stored what was committed one heartbeat ago
}

// GetStatus returns the state of the node and of its replicas.
func (node *Node) GetStatus() Status {
	var status Status
	node.runStep(func() {
		status.IsVerified, status.Incarnation = node.identity.IsVerified(), node.identity.GetIncarnation()
		status.Degradation, status.NetworkDelay = node.health.GetDegradation(), node.health.GetNetworkDelay()
		for local := range node.iterateReplicas {
			status.Groups = append(status.Groups, local.getStatus())
		}
	})
	return status
}

// GetStatus returns the state of the local replica.
func (group *Group) GetStatus() GroupStatus {
	status := GroupStatus{Group: group.number}
	group.node.runStep(func() {
		if group.replica != nil {
			status = group.replica.getStatus()
		}
	})
	return status
}

func (local *replica) getStatus() GroupStatus {
	status := GroupStatus{
		Group: local.group.number, HasReplica: true, IsLearner: local.isLearner(), IsLeader: local.leader != nil,
		Term: local.term, CommitIndex: local.commitIndex, AppliedIndex: local.group.state.AppliedIndex, RefusesEntries: local.refusesEntries(),
		VoterIDs: listVoterIDs(local.group.state.Membership), DurableVoterIDs: listVoterIDs(local.durableMembership),
	}
	for _, stored := range local.group.state.Membership.Members {
		member := Member{Node: getNode(stored.ReplicaId), Incarnation: stored.Incarnation, IsLearner: stored.IsLearner}
		if current := local.leader; current != nil {
			member.IsActive, member.IsCaughtUp = true, true
			if remote := current.findFollower(member.Node); remote != nil {
				member.IsActive, member.IsCaughtUp = current.isActive(remote), remote.isCaughtUp
			}
		}
		status.Members = append(status.Members, member)
	}
	return status
}

// describeMembers returns the nodes of membership for a log line.
func describeMembers(membership *pb.RaftMembership) []string {
	var descriptions []string
	for _, member := range membership.Members {
		description := fmt.Sprint(getNode(member.ReplicaId))
		switch {
		case member.IsLearner:
			description += "(learner)"
		case member.ReplicaId == membership.IncomingVoter:
			description += "(incoming)"
		case member.ReplicaId == membership.OutgoingVoter:
			description += "(outgoing)"
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}
