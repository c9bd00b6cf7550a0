package diskidentity

import (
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
	return remote.hasConflict && remote.verdict.Incarnation != EmptyIncarnation
}

func (machine *Machine) hasRecentVerdict(remote *peer) bool {
	return remote.verdict != nil && machine.host.GetTime().Sub(clock.Instant(remote.verdict.RequestTime)) <= verdictLifetime
}

// isLeading reports whether remote serves now, without this node, which may therefore give up its disk and its site map
// for those of remote. The peer's own belief is no proof: it may have been paused.
func (machine *Machine) isLeading(remote *peer) bool {
	return machine.hasRecentVerdict(remote) && remote.verdict.IsServing && len(remote.verdict.LedGroups) > 0
}

// AgreesWith reports whether this node and the run runID of node number belong to one history.
func (machine *Machine) AgreesWith(number uint32, runID uint64) bool {
	remote := machine.getPeer(number)
	return machine.IsVerified() && remote.isAgreed() && remote.agreedRunID == runID
}

// ReceiveEnvelope exchanges verdicts, and reports whether the envelope's contents may be used.
func (machine *Machine) ReceiveEnvelope(sender uint32, envelope *pb.RaftEnvelope) bool {
	remote := machine.getPeer(sender)
	if machine.getNextRunID() != machine.runID {
		return false // It has forgotten its peers, and must not agree with any before its own disk is superseded.
	}
	isOutdated := false
	if envelope.NeedsVerdict || envelope.Verdict != nil {
		remote.siteHistory = envelope.SiteHistory
		// A copy that has not met the peer since has no record that could show a fork.
		isUnverifiable := remote.isUnmetSinceCopy && !machine.disk.IsSuspect && areDisjoint(machine.siteHistory, envelope.SiteHistory)
		isOutdated = remote.isOutdated(envelope) || isUnverifiable
		if !isOutdated && !haveDiverged(machine.siteHistory, envelope.SiteHistory) {
			remote.acceptedRunID = envelope.RunId
		}
	}
	isAccepted := envelope.RunId == remote.acceptedRunID
	isAgreed := isAccepted && envelope.AcceptedRunId == machine.runID
	if isAgreed {
		machine.recordPeer(remote, envelope)
	}
	if envelope.NeedsVerdict {
		machine.sendVerdict(remote, envelope, !isAccepted && isOutdated)
	}
	if envelope.Verdict != nil {
		machine.receiveVerdict(remote, envelope, isAccepted)
	} else if !isAgreed {
		machine.requestVerdict(remote)
	}
	// An admitted peer announces what it commits, and the disk that this one was copied from would lack that.
	return isAgreed && machine.IsVerified() && (!envelope.IsAdmitted || !machine.isUnadmittedCopy())
}

func (machine *Machine) isUnadmittedCopy() bool {
	return machine.disk.IsSuspect && !machine.isAccepted && !machine.config.IsSiteAdmitted()
}

// isOutdated reports whether the disk history in envelope lacks this node's record of remote.
func (remote *peer) isOutdated(envelope *pb.RaftEnvelope) bool {
	history := DiskHistory{envelope.Incarnation, envelope.Generation, envelope.Runs}
	return envelope.RunId != remote.record.RunID && !history.ContainsPosition(remote.record)
}

func (machine *Machine) recordPeer(remote *peer, envelope *pb.RaftEnvelope) {
	if remote.agreedRunID != envelope.RunId {
		machine.config.OnChange()
	}
	remote.agreedRunID, remote.agreedTime = envelope.RunId, machine.host.GetTime()
	if remote.hasConflict {
		remote.verdict, remote.hasConflict = nil, false
	}
	if !machine.obeysObjection(remote) || envelope.Incarnation > remote.objectingIncarnation {
		remote.objectingIncarnation = 0
	}
	if envelope.Incarnation > remote.record.Incarnation {
		machine.recordIncarnation(remote, envelope.Incarnation)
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

func (machine *Machine) recordIncarnation(remote *peer, incarnation uint64) {
	remote.record = DiskPosition{Incarnation: incarnation}
	remote.servedRecord, remote.hasNewDisk = remote.record, true
	remote.isRecordChanged = true
	machine.host.RequestBatch()
}

// recordReplacements ends the agreement with each disk that a committed member of a running replica has replaced. Only another
// node may have met the replacement, and may lead all groups that have it. The groups that this node leads would then keep the old disk.
func (machine *Machine) recordReplacements() {
	for number, incarnation := range machine.host.IterateMembers {
		remote := machine.getPeer(number)
		if remote.record.Incarnation != EmptyIncarnation && remote.record.Incarnation < incarnation {
			machine.recordIncarnation(remote, incarnation)
			remote.acceptedRunID = 0
		}
	}
}

// RequestVerdict starts an exchange of verdicts with node number, which need not be a listed peer.
func (machine *Machine) RequestVerdict(number uint32) {
	machine.requestVerdict(machine.getPeer(number))
}

func (machine *Machine) requestVerdict(remote *peer) {
	envelope := machine.host.GetEnvelope(remote.node)
	envelope.NeedsVerdict, envelope.RequestTime = true, int64(machine.host.GetTime())
}

// requestVerdicts asks the listed peers, and the others that have made contact, unless isSettled.
func (machine *Machine) requestVerdicts(isSettled func(*peer) bool) {
	for _, remote := range machine.peers {
		if (remote.isListed || remote.verdict != nil) && !isSettled(remote) {
			machine.requestVerdict(remote)
		}
	}
}

func (machine *Machine) sendVerdict(remote *peer, request *pb.RaftEnvelope, isOutdated bool) {
	if remote.requestingRunID != request.RunId {
		remote.requestingRunID, remote.firstRequestTime = request.RunId, machine.host.GetTime()
	}
	verdict := &pb.RaftVerdict{
		RunId: request.RunId, RequestTime: request.RequestTime, IsOutdated: isOutdated, Incarnation: remote.record.Incarnation,
		IsServing: machine.isServing(), IsDiskSuspect: machine.disk.IsSuspect || remote.isUnmetSinceCopy, IsDiskEmptied: machine.disk.IsEmptied,
	}
	history := DiskHistory{request.Incarnation, request.Generation, request.Runs}
	verdict.LacksServedState = isOutdated && remote.servedRecord.Generation != 0 && !history.ContainsPosition(remote.servedRecord)
	verdict.VoterGroups, verdict.LedGroups = machine.host.DescribeGroups(remote.node, remote.firstRequestTime)
	machine.host.GetEnvelope(remote.node).Verdict = verdict
}

func (machine *Machine) receiveVerdict(remote *peer, envelope *pb.RaftEnvelope, isAccepted bool) {
	machine.updateHasServed() // It may have begun to serve since the last timer.
	verdict := envelope.Verdict
	isOvertaken := (!isAccepted || verdict.IsOutdated) && clock.Instant(verdict.RequestTime) <= remote.agreedTime
	if verdict.RunId != machine.runID || machine.phase == phaseRenewing || isOvertaken {
		return
	}
	if remote.isRemoved {
		return // The site has given up its vote, and its disk may be of any age.
	}
	if machine.incarnation == EmptyIncarnation && envelope.SiteFingerprint != machine.siteFingerprint {
		if envelope.Incarnation == EmptyIncarnation {
			return // Neither node can know whose initial groups are right.
		}
		machine.siteFingerprint, machine.hasSeenDifferentSite = envelope.SiteFingerprint, true
	}
	remote.verdict, remote.hasConflict = verdict, verdict.IsOutdated || !isAccepted
	remote.hasEmptyDisk = envelope.Incarnation == EmptyIncarnation
	// An outdated peer may have forgotten positions, but those that it remembers are real. If this disk has
	// recorded its replacement, or has served with a disk that the peer has left since, they are superseded.
	isSuperseded := envelope.Incarnation < remote.record.Incarnation || machine.hasServed && remote.agreedRunID != 0
	if verdict.IsOutdated && !isSuperseded {
		if remote.objectingIncarnation == 0 && machine.incarnation != EmptyIncarnation {
			machine.config.Logger.Warn("a peer has seen a state that this node's disk lacks", "peer", remote.node, "generation", machine.generation)
		}
		remote.lacksServedState = verdict.LacksServedState || remote.lacksServedState && remote.objectingIncarnation != 0
		remote.objectingIncarnation = max(envelope.Incarnation, FounderIncarnation)
	} else if envelope.Incarnation > remote.objectingIncarnation {
		remote.objectingIncarnation = 0
	}
	if machine.isLeading(remote) && machine.needsRenewal() {
		machine.config.OnChange()
	}
	machine.checkVerdicts()
}
