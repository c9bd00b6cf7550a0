package core

import (
	"errors"
	"fmt"
	"slices"
)

// ErrNeedsOtherLeader means that the local replica does not lead, or is handing over its leadership.
var ErrNeedsOtherLeader = errors.New("another replica must lead the group")

// ReplaceReplica exchanges the voter on node for a learner on that node, which gets a snapshot and is then promoted.
// It needs three voters that all answer, since the other two are the only quorum until then.
func (group *Group) ReplaceReplica(node uint32) (err error) {
	err = ErrNeedsOtherLeader
	group.node.runStep(func() {
		if current := group.getLeader(); current != nil && current.transferTarget == nil {
			err = current.replaceVoter(node)
		}
	})
	return err
}

func (current *leader) replaceVoter(node uint32) error {
	local := current.replica
	membership := local.group.state.Membership.CloneVT()
	isUnready := func(remote *follower) bool { return remote.member.IsLearner || !current.isActive(remote) }
	if local.group.state.AppliedIndex < current.membershipIndex || isJoint(membership) || len(membership.Members) < minJointVoterCount ||
		slices.ContainsFunc(current.followers, isUnready) {
		return fmt.Errorf("group %d has a replica that is absent or being replaced", local.group.number)
	}
	if node == current.node.config.Node {
		current.startTransfer(current.followers[0])
		return ErrNeedsOtherLeader
	}
	remote := current.findFollower(node)
	if remote == nil {
		return fmt.Errorf("group %d has no replica on node %d", local.group.number, node)
	}
	removeMember(membership, remote.member.ReplicaId)
	addMember(membership, node, remote.member.Incarnation)
	membership.NeedsBothVoters = false
	current.proposeMembership(membership)
	return nil
}
