package core

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Two nodes agree if each one's disk contains the last position that the other has recorded of it, and their site histories have
// not diverged. Only then do they exchange Raft messages and record each other. Otherwise they conflict, which does not say whose disk is
// wrong: either may be an old copy that has run on.

// agreement is the result of the exchange of verdicts with a peer. It is not stored.
type agreement struct {
	// acceptedRunID is the peer's last run whose disk contains this node's record of it.
	acceptedRunID uint64
	// agreedRunID is its last such run that has accepted this node's run, at agreedTime.
	agreedRunID uint64
	agreedTime  clock.Instant
	// requestingRunID is its last run that has asked for a verdict, first at firstRequestTime.
	requestingRunID  uint64
	firstRequestTime clock.Instant

	// verdict is its last one on this node's run, or nil.
	verdict *pb.RaftVerdict
	// hasConflict and hasEmptyDisk describe the peer at that verdict.
	hasConflict, hasEmptyDisk bool
	// objectingIncarnation is not 0 once the peer has found this node's disk outdated. If this node obeys that, only the
	// replacement of that incarnation withdraws it: a restart may just have made the peer forget.
	objectingIncarnation uint64
	// lacksServedState is that of the verdicts with this objection.
	lacksServedState bool
	// hasNewDisk means that this run is the first to record the peer's incarnation.
	hasNewDisk bool
	// siteHistory is the last one that the peer has sent.
	siteHistory *pb.SiteHistory
}

func (remote *peer) isAgreed() bool {
	return remote.agreedRunID != 0 && remote.agreedRunID == remote.acceptedRunID
}

func (remote *peer) hasConfirmed() bool { return remote.verdict != nil && !remote.hasConflict }

// hasConfirmedFromDisk excludes an empty peer, which confirms any disk.
func (remote *peer) hasConfirmedFromDisk() bool { return remote.hasConfirmed() && !remote.hasEmptyDisk }

// hasConflictingRecord excludes a peer that has no record of this node, which may have founded the site again.
func (remote *peer) hasConflictingRecord() bool {
	return remote.hasConflict && remote.verdict.Incarnation != emptyIncarnation
}

func (node *Node) hasRecentVerdict(remote *peer) bool {
	return remote.verdict != nil && node.now.Sub(clock.Instant(remote.verdict.RequestTime)) <= verdictLifetime
}

// isLeading reports whether remote serves now, without this node, which may therefore give up its disk and its site map
// for those of remote. The peer's own belief is no proof: it may have been paused.
func (node *Node) isLeading(remote *peer) bool {
	return node.hasRecentVerdict(remote) && remote.verdict.IsServing && len(remote.verdict.LedGroups) > 0
}

// AgreesWith reports whether this node and the run runID of node number belong to one history.
func (node *Node) AgreesWith(number uint32, runID uint64) (isAgreed bool) {
	node.runStep(func() {
		remote := node.getPeer(number)
		isAgreed = node.isVerified() && remote.isAgreed() && remote.agreedRunID == runID
	})
	return isAgreed
}

// checkIdentities exchanges verdicts, and reports whether the envelope's contents may be used.
func (node *Node) checkIdentities(remote *peer, envelope *pb.RaftEnvelope) bool {
	own := &node.identity
	if own.getNextRunID() != own.runID {
		return false // It has forgotten its peers, and must not agree with any before its own disk is superseded.
	}
	isOutdated := false
	if envelope.NeedsVerdict || envelope.Verdict != nil {
		remote.siteHistory = envelope.SiteHistory
		// A copy that has not met the peer since has no record that could show a fork.
		isUnverifiable := remote.isUnmetSinceCopy && !own.disk.IsSuspect && areDisjoint(own.siteHistory, envelope.SiteHistory)
		isOutdated = remote.isOutdated(envelope) || isUnverifiable
		if !isOutdated && !haveDiverged(own.siteHistory, envelope.SiteHistory) {
			remote.acceptedRunID = envelope.RunId
		}
	}
	isAccepted := envelope.RunId == remote.acceptedRunID
	isAgreed := isAccepted && envelope.AcceptedRunId == own.runID
	if isAgreed {
		node.recordPeer(remote, envelope)
	}
	if envelope.NeedsVerdict {
		node.sendVerdict(remote, envelope, !isAccepted && isOutdated)
	}
	if envelope.Verdict != nil {
		node.receiveVerdict(remote, envelope, isAccepted)
	} else if !isAgreed {
		node.requestVerdict(remote)
	}
	// An admitted peer announces what it commits, and the disk that this one was copied from would lack that.
	return isAgreed && node.isVerified() && (!envelope.IsAdmitted || !node.isUnadmittedCopy())
}

func (node *Node) isUnadmittedCopy() bool {
	return node.identity.disk.IsSuspect && !node.identity.isAccepted && !node.config.IsSiteAdmitted()
}

// isOutdated reports whether the disk history in envelope lacks this node's record of remote.
func (remote *peer) isOutdated(envelope *pb.RaftEnvelope) bool {
	history := DiskHistory{envelope.Incarnation, envelope.Generation, envelope.Runs}
	return envelope.RunId != remote.record.RunID && !history.ContainsPosition(remote.record)
}

func (node *Node) recordPeer(remote *peer, envelope *pb.RaftEnvelope) {
	if remote.agreedRunID != envelope.RunId {
		node.config.OnIdentityChange()
	}
	remote.agreedRunID, remote.agreedTime = envelope.RunId, node.now
	if remote.hasConflict {
		remote.verdict, remote.hasConflict = nil, false
	}
	if !node.obeysObjection(remote) || envelope.Incarnation > remote.objectingIncarnation {
		remote.objectingIncarnation = 0
	}
	if envelope.Incarnation > remote.record.Incarnation {
		node.recordIncarnation(remote, envelope.Incarnation)
	}
	// A run is part of its disk's history only once it has written.
	if envelope.Incarnation == remote.record.Incarnation && envelope.Generation > max(remote.record.Generation, envelope.StartGeneration) {
		remote.record.RunID, remote.record.Generation = envelope.RunId, envelope.Generation
		remote.isRecordChanged, remote.isUnmetSinceCopy = true, false
		if envelope.IsAdmitted {
			remote.servedRecord = remote.record
		}
	}
}

func (node *Node) recordIncarnation(remote *peer, incarnation uint64) {
	remote.record = DiskPosition{Incarnation: incarnation}
	remote.servedRecord, remote.hasNewDisk = remote.record, true
	remote.isRecordChanged, node.writer.needsBatch = true, true
}

// recordReplacements ends the agreement with each disk that a committed member of a running replica has replaced. Only another
// node may have met the replacement, and may lead all groups that have it. The groups that this node leads would then keep the old disk.
func (node *Node) recordReplacements() {
	for local := range node.iterateReplicas {
		for _, member := range local.group.state.Membership.GetMembers() {
			if getNode(member.ReplicaId) == node.config.Node {
				continue
			}
			remote := node.getPeer(getNode(member.ReplicaId))
			if remote.record.Incarnation != emptyIncarnation && remote.record.Incarnation < member.Incarnation {
				node.recordIncarnation(remote, member.Incarnation)
				remote.acceptedRunID = 0
			}
		}
	}
}

// RequestVerdict starts an exchange of verdicts with node number, which need not be a listed peer.
func (node *Node) RequestVerdict(number uint32) {
	node.runStep(func() { node.requestVerdict(node.getPeer(number)) })
}

func (node *Node) requestVerdict(remote *peer) {
	envelope := node.getEnvelope(remote, LaneControl)
	envelope.NeedsVerdict, envelope.RequestTime = true, int64(node.now)
}

// requestVerdicts asks the listed peers, and the others that have made contact, unless isSettled.
func (node *Node) requestVerdicts(isSettled func(*peer) bool) {
	for _, remote := range node.peers {
		if (remote.isListed || remote.verdict != nil) && !isSettled(remote) {
			node.requestVerdict(remote)
		}
	}
}

func (node *Node) sendVerdict(remote *peer, request *pb.RaftEnvelope, isOutdated bool) {
	if remote.requestingRunID != request.RunId {
		remote.requestingRunID, remote.firstRequestTime = request.RunId, node.now
	}
	verdict := &pb.RaftVerdict{
		RunId: request.RunId, RequestTime: request.RequestTime, IsOutdated: isOutdated, Incarnation: remote.record.Incarnation,
		IsServing: node.isServing(), IsDiskSuspect: node.identity.disk.IsSuspect || remote.isUnmetSinceCopy, IsDiskEmptied: node.identity.disk.IsEmptied,
	}
	history := DiskHistory{request.Incarnation, request.Generation, request.Runs}
	verdict.LacksServedState = isOutdated && remote.servedRecord.Generation != 0 && !history.ContainsPosition(remote.servedRecord)
	for local := range node.iterateReplicas {
		if slices.Contains(listVoterNodes(local.group.state.Membership), remote.node) {
			verdict.VoterGroups = append(verdict.VoterGroups, local.group.number)
		}
		if local.leader != nil && local.leader.hasMajorityWithout(remote) {
			verdict.LedGroups = append(verdict.LedGroups, local.group.number)
		}
	}
	node.getEnvelope(remote, LaneControl).Verdict = verdict
}

func listVoterNodes(membership *pb.RaftMembership) (nodes []uint32) {
	for _, replicaID := range listVoterIDs(membership) {
		nodes = append(nodes, getNode(replicaID))
	}
	return nodes
}

// hasMajorityWithout counts only heartbeats since the current run of excluded first asked. Two voters that
// stopped together would otherwise each be told that the other is there.
func (current *leader) hasMajorityWithout(excluded *peer) bool {
	return current.hasQuorumWith(current.replica.group.state.Membership, func(remote *follower) bool {
		return getNode(remote.member.ReplicaId) != excluded.node && current.isActive(remote) && remote.confirmedTime > excluded.firstRequestTime
	})
}

func (node *Node) receiveVerdict(remote *peer, envelope *pb.RaftEnvelope, isAccepted bool) {
	node.updateHasServed() // It may have begun to serve since the last timer.
	own, verdict := &node.identity, envelope.Verdict
	isOvertaken := (!isAccepted || verdict.IsOutdated) && clock.Instant(verdict.RequestTime) <= remote.agreedTime
	if verdict.RunId != own.runID || own.phase == phaseRenewing || isOvertaken {
		return
	}
	if remote.isRemoved {
		return // The site has given up its vote, and its disk may be of any age.
	}
	if own.incarnation == emptyIncarnation && envelope.SiteFingerprint != own.siteFingerprint {
		if envelope.Incarnation == emptyIncarnation {
			return // Neither node can know whose initial groups are right.
		}
		own.siteFingerprint, own.hasSeenDifferentSite = envelope.SiteFingerprint, true
	}
	remote.verdict, remote.hasConflict = verdict, verdict.IsOutdated || !isAccepted
	remote.hasEmptyDisk = envelope.Incarnation == emptyIncarnation
	// An outdated peer may have forgotten positions, but those that it remembers are real. If this disk has
	// recorded its replacement, or has served with a disk that the peer has left since, they are superseded.
	isSuperseded := envelope.Incarnation < remote.record.Incarnation || own.hasServed && remote.agreedRunID != 0
	if verdict.IsOutdated && !isSuperseded {
		if remote.objectingIncarnation == 0 && own.incarnation != emptyIncarnation {
			node.config.Logger.Warn("a peer has seen a state that this node's disk lacks", "peer", remote.node, "generation", own.generation)
		}
		remote.lacksServedState = verdict.LacksServedState || remote.lacksServedState && remote.objectingIncarnation != 0
		remote.objectingIncarnation = max(envelope.Incarnation, founderIncarnation)
	} else if envelope.Incarnation > remote.objectingIncarnation {
		remote.objectingIncarnation = 0
	}
	if node.isLeading(remote) && node.needsRenewal() {
		node.config.OnIdentityChange()
	}
	node.checkVerdicts()
}
