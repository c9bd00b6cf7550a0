package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// transferContext marks the vote requests that the library sends in response to MsgTimeoutNow.
const transferContext = "CampaignTransfer"

// drawElectionTime returns a random time after delay. The preferred leader draws an earlier one.
func (local *replica) drawElectionTime(delay time.Duration) clock.Instant {
	const preferredJitter = electionJitter / 4
	node := local.node
	if node.isDegraded() {
		delay += degradedElectionDelay
	}
	if placement := node.placements[local.group.number]; len(placement) > 0 && placement[0] == node.config.Node {
		return node.now.Add(delay + time.Duration(node.random.Int64N(int64(preferredJitter))))
	}
	return node.now.Add(delay + preferredJitter/2 + time.Duration(node.random.Int64N(int64(electionJitter))))
}

// drawVoteDeadline is the election time while a vote is in progress. The candidate and then the voter each finish one batch and
// write another. The shorter duration leaves a single stall out.
func (local *replica) drawVoteDeadline() clock.Instant {
	const batchCount = 4
	durations := local.node.writer.recentDurations
	return local.drawElectionTime(voteDelay + batchCount*min(durations[0], durations[1], logStallTimeout))
}

func (local *replica) withholdVote() {
	local.voteTime = local.node.now.Add(voteDelay)
	local.electionTime = local.drawElectionTime(voteDelay + local.node.getStarvationAllowance())
}

// scheduleFirstElection lets the first member of a new group win. This run of the node has founded the
// group, so the replica cannot have supported a lease.
func (local *replica) scheduleFirstElection() {
	local.voteTime = local.node.now
	local.electionTime = local.drawElectionTime(foundingDelay)
	if getSerial(local.id) == firstSerial {
		local.electionTime = local.node.now
	}
}

func (local *replica) runElectionTimer() {
	if local.node.now < local.electionTime {
		return
	}
	local.electionTime = local.drawElectionTime(heartbeatInterval)
	local.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	local.commitChangeOfPair()
	if !local.node.isLogStalled() && local.mayCampaign() {
		_ = local.raft.Campaign() // It has no effect on a learner, and cannot fail.
	}
}

// mayParticipate keeps a disk that may be old from forming a majority with a voter that has only fallen behind, even if that
// voter is still admitted. A new site has nothing to lose.
func (node *Node) mayParticipate(group uint32) bool {
	config := &node.config
	return config.NeedsAdmission == nil || !config.NeedsAdmission(group) || node.identity.HasStartedEmpty() || config.IsSiteAdmitted()
}

func (local *replica) mayElect(lastTerm, lastIndex uint64) bool {
	mayElect := local.node.config.MayElect
	return mayElect == nil || local.node.identity.HasStartedEmpty() || mayElect(local.group.number, lastTerm, lastIndex)
}

func (local *replica) mayCampaign() bool {
	lastIndex := local.log.getLastIndex()
	lastTerm, _ := local.log.Term(lastIndex) // The log knows the term of its last entry.
	return local.node.mayParticipate(local.group.number) && local.mayElect(lastTerm, lastIndex)
}

// admitVoteRequest reports whether answering request is compatible with all leases, and with Config.MayElect.
func (local *replica) admitVoteRequest(request *raftpb.Message) bool {
	isTransfer := string(request.GetContext()) == transferContext
	if !isTransfer && (local.leader != nil || local.node.now < local.voteTime) || !local.mayElect(request.GetLogTerm(), request.GetIndex()) {
		return false
	}
	if request.GetType() == raftpb.MsgVote && request.GetTerm() > local.term {
		local.electionTime = max(local.electionTime, local.drawVoteDeadline())
	}
	// Two candidates may have split the vote. One of them repeats its pre-vote early, which fails if the other has won.
	if request.GetType() == raftpb.MsgVote && request.GetTerm() == local.term && local.role == raft.StateCandidate && local.id < request.GetFrom() {
		local.electionTime = min(local.electionTime, local.node.now.Add(heartbeatInterval))
	}
	return true
}

func (node *Node) receiveHeartbeat(remote *peer, heartbeat *pb.RaftHeartbeat) {
	reply := &pb.RaftHeartbeatReply{
		Group: heartbeat.Group, From: heartbeat.To, To: heartbeat.From, Term: heartbeat.Term, SendTime: heartbeat.SendTime,
	}
	local := node.findReplica(heartbeat.Group, heartbeat.To)
	switch {
	case !node.identity.HasStartedReplicas() || !node.mayParticipate(heartbeat.Group):
		return
	case local == nil:
		reply.IsAbsent = true
	case heartbeat.Term < local.term:
		reply.Term = local.term
	case heartbeat.CommitIndex > local.lastIndex:
		node.config.Logger.Warn("the log is shorter than this node once acknowledged",
			"group", heartbeat.Group, "last_index", local.lastIndex, "acknowledged_index", heartbeat.CommitIndex)
		node.identity.RenewIncarnation()
		return
	default:
		local.followLeader(heartbeat)
		reply.IsReady = local.isReady()
	}
	envelope := node.getEnvelope(remote, LaneControl)
	envelope.HeartbeatReplies = append(envelope.HeartbeatReplies, reply)
}

func (local *replica) followLeader(heartbeat *pb.RaftHeartbeat) {
	isUnchanged := local.role == raft.StateFollower && local.leaderID == heartbeat.From && local.term == heartbeat.Term &&
		local.commitIndex >= heartbeat.CommitIndex
	if !isUnchanged {
		local.stepMessage(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: &heartbeat.From, To: &heartbeat.To, Term: &heartbeat.Term, Commit: &heartbeat.CommitIndex,
		})
		local.processOutput()
	}
	local.withholdVote()
	local.replicatedIndex = heartbeat.ReplicatedIndex
}

// deferCommit removes the news of committed entries from a MsgApp while they are few. The next heartbeat brings
// it, so a follower applies a serial writer's entries in batches. See journal/commit-latency.md.
// A membership change keeps it: a replica must know that the previous change is committed.
func (local *replica) deferCommit(message *raftpb.Message) {
	entries := message.GetEntries()
	if len(entries) > 0 && message.GetCommit() < local.commitIndex+maxDeferredCount && local.log.cachedSize < maxMessageSize &&
		!slices.ContainsFunc(entries, isMembershipChange) {
		message.Commit = new(min(message.GetCommit(), local.commitIndex))
	}
}

// refusesEntries reports whether the replica's backlog of unapplied entries is at its limit.
func (local *replica) refusesEntries() bool {
	limit := maxUnappliedSize
	if local.node.health.IsDamaged() {
		limit = maxDamagedUnappliedSize
	}
	return local.log.cachedSize > limit && local.commitIndex > local.group.state.AppliedIndex
}

// isReady reports whether the replica is fit to be promoted or, as a voter, to lead.
func (local *replica) isReady() bool {
	if local.node.isLogStalled() || local.log.cachedSize > proposalWindowSize {
		return false
	}
	isReadyToVote := local.node.config.IsReadyToVote
	return isReadyToVote == nil || !local.isLearner() || isReadyToVote(local.group.number)
}

func (local *replica) isLearner() bool {
	return findMember(local.group.state.Membership, local.id).GetIsLearner()
}
