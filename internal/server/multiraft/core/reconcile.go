package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// minJointVoterCount is the smallest number of voters that survives the loss of one. Fewer voters gain nothing from a joint membership.
const minJointVoterCount = 3

// reconcileMembers takes the next step toward the placement. Each step adds or removes at most one voter, or enters or leaves
// a joint membership. It starts after the previous one is applied, so the quorums of any two memberships in use overlap.
//
// Invariant: a group that survives the loss of a rack before and after a move survives it at each step. A fourth voter
// would break that: two of the four can share a rack. In a joint membership, the two voters that stay are a quorum.
func (current *leader) reconcileMembers() {
	local := current.replica
	if local.group.state.AppliedIndex < current.membershipIndex || current.transferTarget != nil {
		return
	}
	placement := current.node.placements[local.group.number]
	next := current.planMembership(placement)
	if next == nil {
		current.moveLeadership(placement)
		return
	}
	current.proposeMembership(next)
}

func (current *leader) proposeMembership(next *pb.RaftMembership) {
	local := current.replica
	current.node.config.Logger.Info("changing members", "group", local.group.number, "members", describeMembers(next))
	current.appendEntries([]*raftpb.Entry{encodeMembership(next)})
	local.processOutput()
	current.membershipIndex = local.lastIndex
}

// planMembership returns the next membership, or nil if no change is needed or possible now.
func (current *leader) planMembership(placement []uint32) *pb.RaftMembership {
	membership := current.replica.group.state.Membership.CloneVT()
	if membership.OutgoingVoter == current.replica.id {
		return nil // The next leader removes this replica.
	}
	if isJoint(membership) {
		removeMember(membership, membership.OutgoingVoter)
		membership.IncomingVoter, membership.OutgoingVoter = 0, 0
		return membership
	}
	for _, remote := range current.followers {
		if current.planMember(membership, remote, placement) {
			return membership
		}
	}
	for _, number := range placement {
		if number == current.node.config.Node || current.findFollower(number) != nil {
			continue
		}
		if incarnation := current.node.identity.GetPeerIncarnation(number); incarnation != diskidentity.EmptyIncarnation {
			addMember(membership, number, incarnation)
			return membership
		}
	}
	return nil
}

// planMember replaces, promotes or removes remote in membership, and reports whether it did.
func (current *leader) planMember(membership *pb.RaftMembership, remote *follower, placement []uint32) bool {
	member, number := remote.member, getNode(remote.member.ReplicaId)
	isPlaced := len(placement) == 0 || slices.Contains(placement, number)
	oldVoterCount := len(listVoterIDs(membership))
	switch {
	case current.hasLostDisk(remote):
		removeMember(membership, member.ReplicaId)
		if isPlaced {
			addMember(membership, number, current.node.identity.GetPeerIncarnation(number))
		}
	case isPlaced && member.IsLearner && remote.readySince != 0:
		findMember(membership, member.ReplicaId).IsLearner = false
		outgoingID := current.selectOutgoingVoter(number, placement)
		if outgoingID != 0 && oldVoterCount >= minJointVoterCount {
			membership.IncomingVoter, membership.OutgoingVoter = member.ReplicaId, outgoingID
		}
	case !isPlaced && (member.IsLearner || current.hasPlacedVoters(placement) && current.hasActiveMajorityWithout(remote)):
		removeMember(membership, member.ReplicaId)
	default:
		return false
	}
	if voterCount := len(listVoterIDs(membership)); voterCount != oldVoterCount {
		membership.NeedsBothVoters = voterCount == 2 && current.hasLostDisk(remote)
	}
	return true
}

// selectOutgoingVoter returns the replica ID of the voter that the learner on incomingNode replaces, or 0 if all voters are placed.
// There is a choice if the placement has changed again before the group reached it. A voter in the learner's rack comes
// first, because the two would share that rack otherwise. An inactive voter comes next.
func (current *leader) selectOutgoingVoter(incomingNode uint32, placement []uint32) uint64 {
	unplacedIDs := slices.DeleteFunc(listVoterIDs(current.replica.group.state.Membership), func(replicaID uint64) bool {
		return len(placement) == 0 || slices.Contains(placement, getNode(replicaID))
	})
	if len(unplacedIDs) == 0 {
		return 0
	}
	areInSameRack := current.node.config.AreInSameRack
	getPriority := func(replicaID uint64) int {
		switch number := getNode(replicaID); {
		case areInSameRack != nil && areInSameRack(number, incomingNode):
			return 2
		case replicaID != current.replica.id && !current.isActive(current.findFollower(number)):
			return 1
		default:
			return 0
		}
	}
	return slices.MaxFunc(unplacedIDs, func(left, right uint64) int { return getPriority(left) - getPriority(right) })
}

// hasLostDisk reports that the node of remote has a newer incarnation, so remote never acts again.
func (current *leader) hasLostDisk(remote *follower) bool {
	return remote.member.Incarnation < current.node.identity.GetPeerIncarnation(getNode(remote.member.ReplicaId))
}

// hasPlacedVoters reports whether every node of placement holds a voter.
func (current *leader) hasPlacedVoters(placement []uint32) bool {
	return !slices.ContainsFunc(placement, func(number uint32) bool {
		remote := current.findFollower(number)
		return number != current.node.config.Node && (remote == nil || remote.member.IsLearner || current.hasLostDisk(remote))
	})
}

func (current *leader) hasActiveMajorityWithout(excluded *follower) bool {
	remaining := current.replica.group.state.Membership.CloneVT()
	removeMember(remaining, excluded.member.ReplicaId)
	return current.hasQuorumWith(remaining, current.isActive)
}

// moveLeadership transfers to the preferred node once that has been healthy for rebalanceDelay. A
// leader that is itself to be removed transfers to any voter that stays, which then removes it.
func (current *leader) moveLeadership(placement []uint32) {
	membership := current.replica.group.state.Membership
	isLeaving := !slices.Contains(placement, current.node.config.Node) && current.hasPlacedVoters(placement)
	candidates := placement
	if membership.OutgoingVoter == current.replica.id {
		// The placement may have changed since the group entered the joint membership.
		isLeaving, candidates = true, slices.Concat(placement, listVoterNodes(membership))
	}
	for index, number := range candidates {
		remote := current.findFollower(number)
		if remote == nil || remote.member.IsLearner || remote.readySince == 0 || !isLeaving && !current.isFitToLead(remote) {
			continue
		}
		mayRebalance := current.node.config.MayRebalance
		if isLeaving || index == 0 && current.node.now.Sub(remote.readySince) >= rebalanceDelay && (mayRebalance == nil || mayRebalance()) {
			current.startTransfer(remote)
			return
		}
	}
}
