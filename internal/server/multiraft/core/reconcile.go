package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// reconcileMembers takes the next step toward the placement. Each step changes at most one voter and
// starts after the previous one is applied, so the majorities of any two memberships in use overlap.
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
	current.node.config.Logger.Info("changing members", "group", local.group.number, "members", describeMembers(next))
	current.appendEntries([]*raftpb.Entry{encodeMembership(next)})
	local.processOutput()
	current.membershipIndex = local.lastIndex
}

// planMembership returns the next membership, or nil if no change is needed or possible now.
func (current *leader) planMembership(placement []uint32) *pb.RaftMembership {
	membership := current.replica.group.state.Membership.CloneVT()
	for _, remote := range current.followers {
		if current.planMember(membership, remote, placement) {
			return membership
		}
	}
	for _, number := range placement {
		if number == current.node.config.Node || current.findFollower(number) != nil {
			continue
		}
		if incarnation := current.node.getPeer(number).record.Incarnation; incarnation != emptyIncarnation {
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
	oldVoterCount := len(buildConfState(membership).Voters)
	switch {
	case current.hasLostDisk(remote):
		removeMember(membership, member.ReplicaId)
		if isPlaced {
			addMember(membership, number, current.node.getPeer(number).record.Incarnation)
		}
	case isPlaced && member.IsLearner && remote.readySince != 0:
		findMember(membership, member.ReplicaId).IsLearner = false
	case !isPlaced && (member.IsLearner || current.hasPlacedVoters(placement) && current.hasActiveMajorityWithout(remote)):
		removeMember(membership, member.ReplicaId)
	default:
		return false
	}
	if voterCount := len(buildConfState(membership).Voters); voterCount != oldVoterCount {
		membership.NeedsBothVoters = voterCount == 2 && current.hasLostDisk(remote)
	}
	return true
}

// hasLostDisk reports that the node of remote has a newer incarnation, so remote never acts again.
func (current *leader) hasLostDisk(remote *follower) bool {
	return remote.member.Incarnation < current.node.getPeer(getNode(remote.member.ReplicaId)).record.Incarnation
}

// hasPlacedVoters reports whether every node of placement holds a voter.
func (current *leader) hasPlacedVoters(placement []uint32) bool {
	return !slices.ContainsFunc(placement, func(number uint32) bool {
		remote := current.findFollower(number)
		return number != current.node.config.Node && (remote == nil || remote.member.IsLearner || current.hasLostDisk(remote))
	})
}

func (current *leader) hasActiveMajorityWithout(excluded *follower) bool {
	voterCount, activeCount := 1, 1
	for _, remote := range current.followers {
		if remote != excluded && !remote.member.IsLearner {
			voterCount++
			if current.isActive(remote) {
				activeCount++
			}
		}
	}
	return 2*activeCount > voterCount
}

// moveLeadership transfers to the preferred node once that has been healthy for rebalanceDelay. A
// leader that is itself to be removed transfers to any placed voter, which then removes it.
func (current *leader) moveLeadership(placement []uint32) {
	isLeaving := !slices.Contains(placement, current.node.config.Node) && current.hasPlacedVoters(placement)
	for index, number := range placement {
		remote := current.findFollower(number)
		if remote == nil || remote.readySince == 0 || !isLeaving && !current.isFitToLead(remote) {
			continue
		}
		mayRebalance := current.node.config.MayRebalance
		if isLeaving || index == 0 && current.node.now.Sub(remote.readySince) >= rebalanceDelay && (mayRebalance == nil || mayRebalance()) {
			current.startTransfer(remote)
			return
		}
	}
}
