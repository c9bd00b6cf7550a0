package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A replica ID is serial << serialShift | node.
const (
	serialShift = 32
	firstSerial = 1
)

func getNode(replicaID uint64) uint32   { return uint32(replicaID) }
func getSerial(replicaID uint64) uint32 { return uint32(replicaID >> serialShift) }

func findMember(membership *pb.RaftMembership, replicaID uint64) *pb.RaftMember {
	for _, member := range membership.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// hasRemovedReplica reports whether replicaID was a member once and is no longer. That is final.
func hasRemovedReplica(membership *pb.RaftMembership, replicaID uint64) bool {
	return getSerial(replicaID) < membership.GetNextSerial() && findMember(membership, replicaID) == nil
}

// addMember adds a learner on node.
func addMember(membership *pb.RaftMembership, node uint32, incarnation uint64) *pb.RaftMember {
	member := &pb.RaftMember{ReplicaId: uint64(membership.NextSerial)<<serialShift | uint64(node), Incarnation: incarnation, IsLearner: true}
	membership.NextSerial++
	membership.Members = append(membership.Members, member)
	return member
}

func removeMember(membership *pb.RaftMembership, replicaID uint64) {
	membership.Members = slices.DeleteFunc(membership.Members, func(member *pb.RaftMember) bool { return member.ReplicaId == replicaID })
}

func isJoint(membership *pb.RaftMembership) bool { return membership.OutgoingVoter != 0 }

// listVoterIDs includes both the incoming and the outgoing voter.
func listVoterIDs(membership *pb.RaftMembership) (replicaIDs []uint64) {
	for _, member := range membership.GetMembers() {
		if !member.IsLearner {
			replicaIDs = append(replicaIDs, member.ReplicaId)
		}
	}
	return replicaIDs
}

// hasQuorum reports whether the voters for which isCounted is true can elect and commit.
func hasQuorum(membership *pb.RaftMembership, isCounted func(node uint32) bool) bool {
	hasMajorityWithout := func(excludedID uint64) bool {
		voterCount, count := 0, 0
		for _, member := range membership.Members {
			if member.IsLearner || member.ReplicaId == excludedID {
				continue
			}
			voterCount++
			if isCounted(getNode(member.ReplicaId)) {
				count++
			}
		}
		return 2*count > voterCount
	}
	return hasMajorityWithout(membership.IncomingVoter) && hasMajorityWithout(membership.OutgoingVoter)
}

func buildConfState(membership *pb.RaftMembership) *raftpb.ConfState {
	confState := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.Members {
		if member.IsLearner {
			confState.Learners = append(confState.Learners, member.ReplicaId)
			continue
		}
		if member.ReplicaId != membership.OutgoingVoter {
			confState.Voters = append(confState.Voters, member.ReplicaId)
		}
		if isJoint(membership) && member.ReplicaId != membership.IncomingVoter {
			confState.VotersOutgoing = append(confState.VotersOutgoing, member.ReplicaId)
		}
	}
	return confState
}

// encodeMembership returns an entry that holds the whole new membership as its context.
func encodeMembership(membership *pb.RaftMembership) *raftpb.Entry {
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: mustMarshal(membership)}
	return &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: mustMarshal(change)}
}

func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return encoded
}

func decodeMembership(entry *raftpb.Entry) *pb.RaftMembership {
	change, membership := &raftpb.ConfChange{}, &pb.RaftMembership{}
	err := proto.Unmarshal(entry.GetData(), change)
	if err == nil {
		err = membership.UnmarshalVT(change.GetContext())
	}
	if err != nil {
		panic(fmt.Errorf("decode the committed membership change at index %d: %w", entry.GetIndex(), err))
	}
	return membership
}

// applyMembership passes the differences between two memberships to the library and returns next.
// A change that enters or leaves a joint membership changes nothing else.
func (local *replica) applyMembership(previous, next *pb.RaftMembership) *pb.RaftMembership {
	if isJoint(previous) {
		local.raft.ApplyConfChange(&raftpb.ConfChangeV2{}) // The empty change removes the outgoing voter.
		return next
	}
	if isJoint(next) {
		local.raft.ApplyConfChange(&raftpb.ConfChangeV2{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: []*raftpb.ConfChangeSingle{
				{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(next.IncomingVoter)},
				{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(next.OutgoingVoter)},
			},
		})
		return next
	}
	applyChange := func(changeType raftpb.ConfChangeType, member *pb.RaftMember) {
		local.raft.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(member.ReplicaId)})
	}
	for _, member := range previous.Members {
		if findMember(next, member.ReplicaId) == nil {
			applyChange(raftpb.ConfChangeRemoveNode, member)
		}
	}
	for _, member := range next.Members {
		switch old := findMember(previous, member.ReplicaId); {
		case old == nil:
			applyChange(raftpb.ConfChangeAddLearnerNode, member)
		case old.IsLearner && !member.IsLearner:
			applyChange(raftpb.ConfChangeAddNode, member)
		}
	}
	return next
}

func listVoterNodes(membership *pb.RaftMembership) (nodes []uint32) {
	for _, replicaID := range listVoterIDs(membership) {
		nodes = append(nodes, getNode(replicaID))
	}
	return nodes
}
