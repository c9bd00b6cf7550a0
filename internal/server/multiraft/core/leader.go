package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// leader is the state of a replica for one term in which it leads.
type leader struct {
	replica *replica
	node    *Node
	term    uint64
	// isAnnounced is true once SetLeadership(term, true) is posted.
	isAnnounced bool
	followers   []*follower // all other members, in the order of the membership

	quorumDeadline clock.Instant // the leader steps down then, unless a majority replies

	proposals proposalQueue
	// membershipIndex is not below the index of any membership change in the log.
	membershipIndex uint64

	transferTarget   *follower // no entry is appended while it is set
	transferDeadline clock.Instant
	isReadingLog     bool
}

// follower is what a leader knows about another member.
type follower struct {
	member *pb.RaftMember
	// confirmedTime is the send time of the newest heartbeat that the follower answered; 0 if none.
	confirmedTime clock.Instant
	replyTime     clock.Instant // when that answer arrived
	// sentTime and sentCommitIndex are those of the newest heartbeat to the follower.
	sentTime        clock.Instant
	sentCommitIndex uint64
	// readySince is when the follower began to be active, ready and caught up; 0 if it is not.
	readySince clock.Instant
	// previousCommitIndex is the leader's commit index at the previous heartbeat.
	previousCommitIndex uint64
	isReady, isCaughtUp bool

	retryTime         clock.Instant // no retransmission or snapshot starts before then
	needsProbe        bool          // the next MsgApp is sent even if it is empty
	isSendingSnapshot bool
}

func startLeader(local *replica) {
	current := &leader{
		replica: local, node: local.node, term: local.term,
		quorumDeadline: local.node.now.Add(quorumTimeout), membershipIndex: local.lastIndex,
	}
	local.leader = current
	local.node.config.Logger.Debug("elected leader", "group", local.group.number, "term", local.term)
	current.updateFollowers()
	current.sendHeartbeats()
}

// endLeadership revokes the lease and fails the proposals that are not posted to the application.
func (current *leader) endLeadership() {
	group := current.replica.group
	group.lease.Store(nil)
	group.isCongested.Store(false)
	current.replica.leader = nil
	current.replica.log.loaded = nil
	callbacks := current.proposals.takeAllCallbacks()
	group.application.Post(func() {
		if current.isAnnounced {
			group.application.SetLeadership(current.term, false)
		}
		for _, done := range callbacks {
			done(nil, ErrLeadershipLost)
		}
	})
}

// stepDown makes the replica a follower in the same term. The library has no such call, but its
// first quorum check marks all followers inactive, so the second one fails unless it is alone.
func (current *leader) stepDown() {
	for range 2 {
		current.replica.stepMessage(newQuorumCheck())
	}
}

// newQuorumCheck names a sender from which the library accepts a local message.
func newQuorumCheck() *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}
}

// updateFollowers follows a change of the membership. The lease may shrink.
func (current *leader) updateFollowers() {
	var followers []*follower
	for _, member := range current.replica.group.state.Membership.Members {
		if member.ReplicaId == current.replica.id {
			continue
		}
		remote := current.findFollower(getNode(member.ReplicaId))
		if remote == nil || remote.member.ReplicaId != member.ReplicaId {
			remote = &follower{}
		}
		remote.member = member
		followers = append(followers, remote)
	}
	current.followers, current.transferTarget = followers, nil
	current.updateLease()
}

func (current *leader) findFollower(node uint32) *follower {
	for _, remote := range current.followers {
		if getNode(remote.member.ReplicaId) == node {
			return remote
		}
	}
	return nil
}

func (current *leader) getProgress(remote *follower) tracker.Progress {
	var found tracker.Progress
	current.replica.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == remote.member.ReplicaId {
			found = progress
		}
	})
	return found
}

func (current *leader) isActive(remote *follower) bool {
	return remote.replyTime != 0 && current.node.now.Sub(remote.replyTime) < voteDelay
}

// advanceState runs before the library's output is taken.
func (current *leader) advanceState() {
	if current.transferTarget != nil {
		current.continueTransfer()
	} else {
		current.appendProposals()
	}
	current.readMissingEntries()
}

func (current *leader) runTimer() {
	current.updateLease()
	if current.node.now >= current.quorumDeadline.Add(current.node.getStarvationAllowance()) {
		current.node.config.Logger.Warn("stepping down: no heartbeat reply from a majority", "group", current.replica.group.number, "term", current.term)
		current.stepDown()
		return
	}
	current.sendHeartbeats()
	if current.transferTarget != nil && current.node.now >= current.transferDeadline {
		current.transferTarget.readySince, current.transferTarget = 0, nil
		current.replica.markChanged()
	}
	if current.node.isLogStalled() {
		current.leaveStalledLog()
		return
	}
	current.reconcileMembers()
}

func (current *leader) sendHeartbeats() {
	local, now := current.replica, current.node.now
	matchIndexes := make([]uint64, len(current.followers))
	local.replicatedIndex = local.commitIndex
	for index, remote := range current.followers {
		matchIndexes[index] = current.getProgress(remote).Match
		local.replicatedIndex = min(local.replicatedIndex, matchIndexes[index])
	}
	skipped := current.selectSkippedFollower()
	for index, remote := range current.followers {
		remote.isCaughtUp = remote.previousCommitIndex > 0 && matchIndexes[index] >= remote.previousCommitIndex
		remote.previousCommitIndex = local.commitIndex
		if !remote.isCaughtUp || !remote.isReady || !current.isActive(remote) {
			remote.readySince = 0
		} else if remote.readySince == 0 {
			remote.readySince = now
		}
		if remote == skipped {
			continue
		}
		remote.sentTime, remote.sentCommitIndex = now, min(local.commitIndex, matchIndexes[index])
		envelope := current.node.getEnvelope(current.node.getPeer(getNode(remote.member.ReplicaId)), LaneControl)
		envelope.Heartbeats = append(envelope.Heartbeats, &pb.RaftHeartbeat{
			Group: local.group.number, From: local.id, To: remote.member.ReplicaId, Term: current.term,
			CommitIndex: remote.sentCommitIndex, ReplicatedIndex: local.replicatedIndex, SendTime: int64(now),
		})
	}
}

// selectSkippedFollower returns the follower that needs no heartbeat in this round, or nil. Two idle voters
// take turns: either one renews the lease and blocks an election, so both still happen in every round.
// An unanswered heartbeat or a new entry ends that. So does a late round, since the skipped follower could cease to be active.
func (current *leader) selectSkippedFollower() *follower {
	needsHeartbeat := func(remote *follower) bool {
		return remote.member.IsLearner || remote.confirmedTime < remote.sentTime || remote.sentCommitIndex < current.replica.lastIndex
	}
	if len(current.followers) != 2 || slices.ContainsFunc(current.followers, needsHeartbeat) {
		return nil
	}
	// Groups with the same followers skip the same node, which then gets no envelope.
	first, skipped := current.followers[0], current.followers[1]
	if getNode(first.member.ReplicaId) < getNode(skipped.member.ReplicaId) == current.node.isOddRound {
		skipped = first
	}
	if current.node.now.Sub(skipped.sentTime) >= 2*heartbeatInterval {
		return nil
	}
	return skipped
}

func (current *leader) receiveHeartbeatReply(reply *pb.RaftHeartbeatReply) {
	remote := current.findFollower(getNode(reply.From))
	switch {
	case remote == nil || remote.member.ReplicaId != reply.From || reply.Term < current.term:
	case reply.Term > current.term:
		current.stepFromFollower(remote, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: &reply.Term})
	case reply.IsAbsent:
		// A member that has acknowledged entries is absent only while it installs a snapshot.
		if current.getProgress(remote).Match == 0 && remote.member.IsLearner && !current.hasLostDisk(remote) {
			current.sendSnapshot(remote)
		}
	default:
		remote.confirmedTime = max(remote.confirmedTime, clock.Instant(reply.SendTime))
		remote.replyTime, remote.isReady = current.node.now, reply.IsReady
		current.updateLease()
		current.resumeReplication(remote)
	}
}

// updateLease derives the lease and the quorum deadline from the replies of the current voters.
func (current *leader) updateLease() {
	confirmedTime := current.getQuorumTime(func(remote *follower) clock.Instant { return remote.confirmedTime })
	if confirmedTime == 0 {
		current.replica.group.lease.Store(nil)
		return
	}
	replyTime := current.getQuorumTime(func(remote *follower) clock.Instant { return remote.replyTime })
	current.replica.group.lease.Store(&leaderLease{current.term, confirmedTime.Add(LeaseDuration), replyTime})
	current.quorumDeadline = max(current.quorumDeadline, replyTime.Add(quorumTimeout))
}

// getQuorumTime returns the latest time that a quorum has reached. The leader counts with the current time.
func (current *leader) getQuorumTime(getTime func(*follower) clock.Instant) clock.Instant {
	membership := current.replica.group.state.Membership
	getMajorityTimeWithout := func(excludedID uint64) clock.Instant {
		times := make([]clock.Instant, 0, 8)
		if current.replica.id != excludedID {
			times = append(times, current.node.now)
		}
		for _, remote := range current.followers {
			if !remote.member.IsLearner && remote.member.ReplicaId != excludedID {
				times = append(times, getTime(remote))
			}
		}
		slices.Sort(times)
		return times[(len(times)-1)/2]
	}
	quorumTime := getMajorityTimeWithout(membership.OutgoingVoter)
	if isJoint(membership) {
		quorumTime = min(quorumTime, getMajorityTimeWithout(membership.IncomingVoter))
	}
	return quorumTime
}

// hasQuorumWith reports whether the leader and the followers for which isCounted is true are a quorum of membership.
func (current *leader) hasQuorumWith(membership *pb.RaftMembership, isCounted func(*follower) bool) bool {
	return hasQuorum(membership, func(number uint32) bool {
		return number == current.node.config.Node || isCounted(current.findFollower(number))
	})
}
