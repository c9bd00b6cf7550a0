package core

import "slices"

// successorChoice has the voters that may take over from leader.
type successorChoice struct {
	leader     *leader
	candidates []*follower
}

// HandOverLeaderships starts to transfer those of groups that this node leads. A group without a voter that is fit to lead
// goes to any active one.
func (node *Node) HandOverLeaderships(groups []uint32) {
	node.runStep(func() {
		node.spreadLeaderships(func(current *leader) []*follower {
			if !slices.Contains(groups, current.replica.group.number) {
				return nil
			}
			if candidates := current.listFitVoters(); len(candidates) > 0 {
				return candidates
			}
			return current.listFollowers(func(remote *follower) bool { return !remote.member.IsLearner && current.isActive(remote) })
		})
	})
}

// spreadLeaderships transfers each leadership to that result of listCandidates whose node leads the fewest groups, including the
// transfers in progress. The groups with the fewest candidates choose first, so that the others can compensate for them.
func (node *Node) spreadLeaderships(listCandidates func(*leader) []*follower) {
	var choices []successorChoice
	var pendingTargets []*follower
	for local := range node.iterateReplicas {
		if current := local.leader; current == nil {
			continue
		} else if current.transferTarget != nil {
			pendingTargets = append(pendingTargets, current.transferTarget)
		} else if candidates := listCandidates(current); len(candidates) > 0 {
			choices = append(choices, successorChoice{current, candidates})
		}
	}
	if len(choices) == 0 {
		return
	}
	leadershipCounts := node.config.CountLeaderships()
	for _, target := range pendingTargets {
		leadershipCounts[getNode(target.member.ReplicaId)]++
	}
	slices.SortStableFunc(choices, func(left, right successorChoice) int { return len(left.candidates) - len(right.candidates) })
	for _, choice := range choices {
		target := slices.MinFunc(choice.candidates, func(left, right *follower) int {
			return leadershipCounts[getNode(left.member.ReplicaId)] - leadershipCounts[getNode(right.member.ReplicaId)]
		})
		leadershipCounts[getNode(target.member.ReplicaId)]++
		choice.leader.startTransfer(target)
	}
}

// isFitToLead reports whether remote is a voter that stays, is caught up and is not degraded.
func (current *leader) isFitToLead(remote *follower) bool {
	isOutgoing := remote.member.ReplicaId == current.replica.group.state.Membership.OutgoingVoter
	return !remote.member.IsLearner && !isOutgoing && remote.readySince != 0 && !current.node.health.IsPeerDegraded(getNode(remote.member.ReplicaId))
}

func (current *leader) listFitVoters() []*follower { return current.listFollowers(current.isFitToLead) }

func (current *leader) listFollowers(isIncluded func(*follower) bool) []*follower {
	return slices.DeleteFunc(slices.Clone(current.followers), func(remote *follower) bool { return !isIncluded(remote) })
}
