package diskidentity

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RunTimer repeats the requests for verdicts. The host calls it once per heartbeat interval.
func (machine *Machine) RunTimer() {
	machine.updateHasServed()
	machine.recordReplacements()
	switch {
	case machine.phase == phaseRenewing:
		return
	case machine.needsRenewal() || machine.disk.IsSuspect && machine.phase == phaseUnverified:
		machine.requestVerdicts(func(*peer) bool { return false })
	case machine.phase == phaseUnverified:
		machine.requestVerdicts((*peer).hasConfirmedFromDisk)
	default:
		machine.requestVerdicts(func(remote *peer) bool { return !remote.hasConflict })
	}
	machine.checkVerdicts()
}

// checkVerdicts founds the site, starts the replicas or renews the identity, as soon as the verdicts allow one of these.
func (machine *Machine) checkVerdicts() {
	isRejected := slices.ContainsFunc(machine.peers, machine.obeysObjection)
	if isRejected != machine.isRejected {
		machine.isRejected = isRejected
		machine.config.OnChange()
	}
	switch {
	case machine.mayFoundSite():
		machine.bootstrapSite()
	case machine.needsRenewal() && machine.mayRenew():
		machine.RenewIncarnation()
	case machine.phase != phaseUnverified:
	case machine.isDiskConfirmed():
		for _, remote := range machine.peers {
			if machine.disk.IsSuspect {
				remote.isUnmetSinceCopy, remote.isRecordChanged = true, true
			}
		}
		machine.startReplicas()
	case machine.host.GetTime() >= machine.verificationTime && !machine.hasReportedMissingVerdicts:
		machine.hasReportedMissingVerdicts = true
		machine.config.Logger.Warn("waiting for peers to confirm this node's disk; the first start of a site needs all its nodes, with equal cluster files",
			"missing_peers", machine.listMissingVerdicts(), "is_disk_empty", machine.incarnation == EmptyIncarnation)
	}
}

// obeysObjection reports whether remote has objected, and may know better than this node.
func (machine *Machine) obeysObjection(remote *peer) bool {
	// This disk has never recorded the peer, so it has served without that one's vote.
	isStranger := machine.hasServed && remote.record.Incarnation == EmptyIncarnation
	// A witness file that lacks a state which this node has served from was reverted with the disk.
	isCurrent := machine.disk.IsCurrent && (!remote.lacksServedState || remote.record.Incarnation == EmptyIncarnation)
	return remote.objectingIncarnation != 0 && !isCurrent && !isStranger
}

func (machine *Machine) listMissingVerdicts() (missing []uint32) {
	for _, remote := range machine.peers {
		if remote.isListed && !remote.hasConfirmed() {
			missing = append(missing, remote.node)
		}
	}
	return missing
}

// mayFoundSite needs every peer: an empty node cannot tell a new site from one whose only witnesses of
// its earlier votes are down.
func (machine *Machine) mayFoundSite() bool {
	if machine.phase != phaseUnverified || machine.incarnation != EmptyIncarnation || machine.isRejected || machine.hasSeenDifferentSite || machine.isInconsistent {
		return false
	}
	hasEmptiedDisk := machine.disk.IsEmptied || slices.ContainsFunc(machine.peers, func(remote *peer) bool { return remote.verdict.GetIsDiskEmptied() })
	return !hasEmptiedDisk && len(machine.listMissingVerdicts()) == 0 && machine.host.HasInitialReplicas()
}

// isDiskConfirmed reports whether the stored replicas may start. Their witnesses are the other voters of their
// groups. A node without replicas may still store extents, and has all peers as witnesses.
func (machine *Machine) isDiskConfirmed() bool {
	if machine.incarnation == EmptyIncarnation || machine.isInconsistent || machine.isRejected || machine.isContested() {
		return false
	}
	hasReplica, isWitness := false, map[uint32]bool{}
	for _, group := range machine.host.ListStoredGroups(machine.incarnation) {
		if machine.disk.IsSuspect && !machine.isAccepted && !machine.maySuspectReplicaStart(group) {
			return false
		}
		hasReplica = true
		for _, number := range group.Voters {
			isWitness[number] = true
		}
	}
	hasWitness, hasSilentWitness := false, false
	for _, remote := range machine.peers {
		if isWitness[remote.node] || !hasReplica && remote.isListed {
			hasWitness, hasSilentWitness = true, hasSilentWitness || remote.verdict == nil
		}
	}
	// With a conflict, this node's disk may be the wrong one. A peer that was rebuilt since confirms any disk.
	hasConflict := slices.ContainsFunc(machine.peers, func(remote *peer) bool { return remote.hasConflict && !remote.hasEmptyDisk })
	isConfirmed := slices.ContainsFunc(machine.peers, func(remote *peer) bool { return remote.hasConfirmedFromDisk() && (!hasConflict || !remote.hasNewDisk) })
	return !hasWitness || (!hasSilentWitness || machine.host.GetTime() >= machine.verificationTime) && isConfirmed
}

// isContested reports whether a conflicting peer serves or has served in another site history, while no other peer serves.
// Nodes of one branch of a forked history would otherwise confirm each other, and elect leaders beside those of the other.
// The rule is the same for both branches: only an administrator knows which one to keep.
func (machine *Machine) isContested() (isContested bool) {
	for _, remote := range machine.peers {
		if !machine.hasRecentVerdict(remote) {
			continue
		}
		if remote.verdict.IsServing && !remote.hasConflict {
			return false
		}
		isContested = isContested || remote.hasConflict && (remote.verdict.IsServing || haveDiverged(machine.siteHistory, remote.siteHistory))
	}
	return isContested
}

// maySuspectReplicaStart keeps an old disk from forming a majority with a voter that has fallen behind, while the
// voter that knows better is silent. A majority of suspect disks is a restore, which the site's admission judges.
func (machine *Machine) maySuspectReplicaStart(group StoredGroup) bool {
	isUnconfirmed := func(number uint32) bool {
		return number != machine.config.Node && !machine.getPeer(number).hasConfirmedFromDisk()
	}
	isSuspect := func(number uint32) bool {
		return number == machine.config.Node || !isUnconfirmed(number) && machine.getPeer(number).verdict.IsDiskSuspect
	}
	// A peer that has crashed may have forgotten the last positions.
	isConfirmedByAll := !slices.ContainsFunc(group.Voters, isUnconfirmed) && !machine.disk.IsBehind
	return isConfirmedByAll || group.HasQuorum(isSuspect) || slices.ContainsFunc(machine.peers, func(remote *peer) bool {
		return remote.hasConfirmed() && slices.Contains(remote.verdict.LedGroups, group.Number)
	})
}

// needsRenewal reports whether the node can join its groups only with new replicas.
func (machine *Machine) needsRenewal() bool {
	return machine.phase != phaseRenewing && (machine.incarnation == EmptyIncarnation || machine.isInconsistent || machine.isRejected ||
		slices.ContainsFunc(machine.peers, func(remote *peer) bool { return remote.hasConflictingRecord() && machine.isLeading(remote) }))
}

// mayRenew reports whether the site serves, and each group that may have a voter on this node has a leader
// without it. Until then a group may need the disk that a new incarnation would supersede.
func (machine *Machine) mayRenew() bool {
	hasServingPeer, isLed := false, map[uint32]bool{}
	neededGroups := machine.host.ListOwnGroups(!machine.hasSeenDifferentSite)
	for _, remote := range machine.peers {
		if !machine.hasRecentVerdict(remote) {
			continue
		}
		verdict := remote.verdict
		neededGroups = append(neededGroups, verdict.VoterGroups...)
		if machine.isRenewalSource(remote) {
			hasServingPeer = true
			for _, group := range verdict.LedGroups {
				isLed[group] = true
			}
		}
	}
	return hasServingPeer && machine.config.HasCurrentPlacements() && !slices.ContainsFunc(neededGroups, func(group uint32) bool { return !isLed[group] })
}

// isRenewalSource reports whether remote leads in the history that a new incarnation would join.
func (machine *Machine) isRenewalSource(remote *peer) bool {
	return machine.isLeading(remote) && (remote.hasConflict || !machine.IsVerified())
}

func (machine *Machine) bootstrapSite() {
	machine.phase = phaseRenewing
	machine.host.CreateInitialReplicas(func() { machine.nextIncarnation = FounderIncarnation })
}

// RenewIncarnation gives up all replica IDs. Their rows stay until their groups have removed them. It also
// forgets the peers, because their records may be from an abandoned history.
func (machine *Machine) RenewIncarnation() {
	// Without a site history, the new incarnation would agree with a peer that still serves in the abandoned one.
	var siteHistory *pb.SiteHistory
	if index := slices.IndexFunc(machine.peers, machine.isRenewalSource); index >= 0 {
		siteHistory = machine.peers[index].siteHistory
	}
	machine.host.DiscardReplicas()
	seenIncarnation := machine.incarnation
	for _, remote := range machine.peers {
		seenIncarnation = max(seenIncarnation, remote.verdict.GetIncarnation())
		remote.record, remote.servedRecord, remote.agreement = DiskPosition{}, DiskPosition{}, agreement{}
		remote.isRecordChanged, remote.isUnmetSinceCopy = true, false
	}
	counter := seenIncarnation>>incarnationCounterShift + 1
	machine.phase, machine.nextIncarnation = phaseRenewing, counter<<incarnationCounterShift|uint64(machine.config.Random.Uint32())
	machine.nextRuns, machine.siteHistory, machine.areRunsChanged = appendRun(nil, machine.config.Random.Uint64(), machine.generation), siteHistory, true
	machine.config.Logger.Info("joining the site under a new incarnation", "incarnation", machine.nextIncarnation)
	machine.config.OnChange()
}

func (machine *Machine) startReplicas() {
	machine.phase = phaseVerified
	machine.host.StartReplicas()
	for _, remote := range machine.peers {
		if remote.isListed {
			machine.host.GetEnvelope(remote.node)
		}
	}
	machine.config.OnChange()
}
