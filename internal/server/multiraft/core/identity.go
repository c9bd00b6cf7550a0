package core

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type identityPhase int

const (
	// phaseUnverified: the node waits for verdicts, and writes nothing.
	phaseUnverified identityPhase = iota
	// phaseRenewing: a new incarnation is being made durable.
	phaseRenewing
	// phaseVerified is the only phase with running replicas.
	phaseVerified
)

const (
	emptyIncarnation   = 0
	founderIncarnation = 1
	// A later incarnation has a counter in its high bits and random low bits, so it is unique even if
	// the peer that supplied the counter missed an incarnation.
	incarnationCounterShift = 32
)

// identity is what a node knows about its disk.
type identity struct {
	phase           identityPhase
	incarnation     uint64
	runID           uint64
	startGeneration uint64
	generation      uint64
	siteFingerprint uint64
	runs            []*pb.RaftRun // ends with runID; is never modified
	// nextIncarnation and nextRuns are those of the next batch.
	nextIncarnation uint64
	nextRuns        []*pb.RaftRun
	areRunsChanged  bool // the log has an older copy of nextRuns or siteHistory
	// siteHistory is that of pb.RaftNodeRecord.
	siteHistory *pb.SiteHistory

	disk             DiskAssessment
	verificationTime clock.Instant // from then on, the node does not wait for silent witnesses
	isAccepted       bool          // an administrator vouches for the disk
	hasServed        bool          // isServing has been true in this process
	// isRejected means that an objection stands. The node then ignores all Raft messages.
	isRejected                 bool
	isInconsistent             bool // the log and the store do not belong together
	hasSeenDifferentSite       bool // the site was founded with other groups than Config.InitialGroups
	hasReportedMissingVerdicts bool
}

func (own *identity) addIdentity(envelope *pb.RaftEnvelope) {
	envelope.Incarnation = own.incarnation
	envelope.RunId = own.runID
	envelope.StartGeneration = own.startGeneration
	envelope.Generation = own.generation
	envelope.SiteFingerprint = own.siteFingerprint
	if envelope.NeedsVerdict || envelope.Verdict != nil {
		envelope.Runs, envelope.SiteHistory = own.runs, own.siteHistory
	}
}

func (own *identity) getNextRunID() uint64 { return own.nextRuns[len(own.nextRuns)-1].Id }

func computeSiteFingerprint(groups []InitialGroup) uint64 {
	var encoded []byte
	for _, group := range groups {
		encoded = binary.BigEndian.AppendUint32(encoded, group.Number)
		encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(group.Nodes)))
		for _, number := range group.Nodes {
			encoded = binary.BigEndian.AppendUint32(encoded, number)
		}
	}
	return xxh3.Hash(encoded)
}

// AcceptDisk lets an emptied disk found the site, and a suspect one start without its silent witnesses. It
// overrules no objection.
func (node *Node) AcceptDisk() {
	node.runStep(func() { node.identity.isAccepted, node.identity.disk.IsEmptied = true, false })
}

func (node *Node) isVerified() bool {
	return node.identity.phase == phaseVerified && !node.identity.isRejected
}

// isServing is pb.RaftVerdict.is_serving.
func (node *Node) isServing() bool {
	return node.isVerified() && node.config.IsSiteAdmitted() &&
		slices.ContainsFunc(node.groups, func(group *Group) bool { return group.GetLeader() != 0 })
}

func (node *Node) updateHasServed() {
	if own := &node.identity; !own.hasServed && node.isServing() {
		own.hasServed, own.disk.IsSuspect = true, false
	}
}

func (node *Node) runIdentityTimer() {
	own := &node.identity
	node.updateHasServed()
	node.recordReplacements()
	switch {
	case own.phase == phaseRenewing:
		return
	case node.needsRenewal() || own.disk.IsSuspect && own.phase == phaseUnverified:
		node.requestVerdicts(func(*peer) bool { return false })
	case own.phase == phaseUnverified:
		node.requestVerdicts((*peer).hasConfirmedFromDisk)
	default:
		node.requestVerdicts(func(remote *peer) bool { return !remote.hasConflict })
	}
	node.checkVerdicts()
}

// checkVerdicts founds the site, starts the replicas or renews the identity, as soon as the verdicts allow one of these.
func (node *Node) checkVerdicts() {
	own := &node.identity
	if isRejected := slices.ContainsFunc(node.peers, node.obeysObjection); isRejected != own.isRejected {
		own.isRejected = isRejected
		node.config.OnIdentityChange()
	}
	switch {
	case node.mayFoundSite():
		node.bootstrapSite()
	case node.needsRenewal() && node.mayRenew():
		node.renewIdentity()
	case own.phase != phaseUnverified:
	case node.isDiskConfirmed():
		for _, remote := range node.peers {
			if own.disk.IsSuspect {
				remote.isUnmetSinceCopy, remote.isRecordChanged = true, true
			}
		}
		node.startReplicas()
	case node.now >= own.verificationTime && !own.hasReportedMissingVerdicts:
		own.hasReportedMissingVerdicts = true
		node.config.Logger.Warn("waiting for peers to confirm this node's disk; the first start of a site needs all its nodes, with equal cluster files",
			"missing_peers", node.listMissingVerdicts(), "is_disk_empty", own.incarnation == emptyIncarnation)
	}
}

// obeysObjection reports whether remote has objected, and may know better than this node.
func (node *Node) obeysObjection(remote *peer) bool {
	own := &node.identity
	// This disk has never recorded the peer, so it has served without that one's vote.
	isStranger := own.hasServed && remote.record.Incarnation == emptyIncarnation
	// A witness file that lacks a state which this node has served from was reverted with the disk.
	isCurrent := own.disk.IsCurrent && (!remote.lacksServedState || remote.record.Incarnation == emptyIncarnation)
	return remote.objectingIncarnation != 0 && !isCurrent && !isStranger
}

func (node *Node) listMissingVerdicts() (missing []uint32) {
	for _, remote := range node.peers {
		if remote.isListed && !remote.hasConfirmed() {
			missing = append(missing, remote.node)
		}
	}
	return missing
}

// mayFoundSite needs every peer: an empty node cannot tell a new site from one whose only witnesses of
// its earlier votes are down.
func (node *Node) mayFoundSite() bool {
	own := &node.identity
	if own.phase != phaseUnverified || own.incarnation != emptyIncarnation || own.isRejected || own.hasSeenDifferentSite || own.isInconsistent {
		return false
	}
	hasEmptiedDisk := own.disk.IsEmptied || slices.ContainsFunc(node.peers, func(remote *peer) bool { return remote.verdict.GetIsDiskEmptied() })
	return !hasEmptiedDisk && len(node.listMissingVerdicts()) == 0 && len(node.buildInitialStates()) > 0
}

// isDiskConfirmed reports whether the stored replicas may start. Their witnesses are the other voters of their
// groups. A node without replicas may still store extents, and has all peers as witnesses.
func (node *Node) isDiskConfirmed() bool {
	own := &node.identity
	if own.incarnation == emptyIncarnation || own.isInconsistent || own.isRejected || node.isContested() {
		return false
	}
	hasReplica, isWitness := false, map[uint32]bool{}
	for _, group := range node.groups {
		if group.state.GetMembership() == nil || group.state.Incarnation != own.incarnation {
			continue
		}
		if own.disk.IsSuspect && !own.isAccepted && !node.maySuspectReplicaStart(group) {
			return false
		}
		hasReplica = true
		for _, number := range listVoterNodes(group.state.Membership) {
			isWitness[number] = true
		}
	}
	hasWitness, hasSilentWitness := false, false
	for _, remote := range node.peers {
		if isWitness[remote.node] || !hasReplica && remote.isListed {
			hasWitness, hasSilentWitness = true, hasSilentWitness || remote.verdict == nil
		}
	}
	// With a conflict, this node's disk may be the wrong one. A peer that was rebuilt since confirms any disk.
	hasConflict := slices.ContainsFunc(node.peers, func(remote *peer) bool { return remote.hasConflict && !remote.hasEmptyDisk })
	isConfirmed := slices.ContainsFunc(node.peers, func(remote *peer) bool { return remote.hasConfirmedFromDisk() && (!hasConflict || !remote.hasNewDisk) })
	return !hasWitness || (!hasSilentWitness || node.now >= own.verificationTime) && isConfirmed
}

// isContested reports whether a conflicting peer serves or has served in another site history, while no other peer serves.
// Nodes of one branch of a forked history would otherwise confirm each other, and elect leaders beside those of the other.
// The rule is the same for both branches: only an administrator knows which one to keep.
func (node *Node) isContested() (isContested bool) {
	for _, remote := range node.peers {
		if !node.hasRecentVerdict(remote) {
			continue
		}
		if remote.verdict.IsServing && !remote.hasConflict {
			return false
		}
		isContested = isContested || remote.hasConflict && (remote.verdict.IsServing || haveDiverged(node.identity.siteHistory, remote.siteHistory))
	}
	return isContested
}

// maySuspectReplicaStart keeps an old disk from forming a majority with a voter that has fallen behind, while the
// voter that knows better is silent. A majority of suspect disks is a restore, which the site's admission judges.
func (node *Node) maySuspectReplicaStart(group *Group) bool {
	isUnconfirmed := func(number uint32) bool {
		return number != node.config.Node && !node.getPeer(number).hasConfirmedFromDisk()
	}
	isSuspect := func(number uint32) bool {
		return number == node.config.Node || !isUnconfirmed(number) && node.getPeer(number).verdict.IsDiskSuspect
	}
	// A peer that has crashed may have forgotten the last positions.
	isConfirmedByAll := !slices.ContainsFunc(listVoterNodes(group.state.Membership), isUnconfirmed) && !node.identity.disk.IsBehind
	return isConfirmedByAll || hasQuorum(group.state.Membership, isSuspect) || slices.ContainsFunc(node.peers, func(remote *peer) bool {
		return remote.hasConfirmed() && slices.Contains(remote.verdict.LedGroups, group.number)
	})
}

// needsRenewal reports whether the node can join its groups only with new replicas.
func (node *Node) needsRenewal() bool {
	own := &node.identity
	return own.phase != phaseRenewing && (own.incarnation == emptyIncarnation || own.isInconsistent || own.isRejected ||
		slices.ContainsFunc(node.peers, func(remote *peer) bool { return remote.hasConflictingRecord() && node.isLeading(remote) }))
}

// mayRenew reports whether the site serves, and each group that may have a voter on this node has a leader
// without it. Until then a group may need the disk that a new incarnation would supersede.
func (node *Node) mayRenew() bool {
	hasServingPeer, isLed := false, map[uint32]bool{}
	neededGroups := node.listOwnGroups()
	for _, remote := range node.peers {
		if !node.hasRecentVerdict(remote) {
			continue
		}
		verdict := remote.verdict
		neededGroups = append(neededGroups, verdict.VoterGroups...)
		if node.isRenewalSource(remote) {
			hasServingPeer = true
			for _, group := range verdict.LedGroups {
				isLed[group] = true
			}
		}
	}
	return hasServingPeer && node.config.HasCurrentPlacements() && !slices.ContainsFunc(neededGroups, func(group uint32) bool { return !isLed[group] })
}

// isRenewalSource reports whether remote leads in the history that a new incarnation would join.
func (node *Node) isRenewalSource(remote *peer) bool {
	return node.isLeading(remote) && (remote.hasConflict || !node.isVerified())
}

// listOwnGroups returns the groups that are stored or placed on this node.
func (node *Node) listOwnGroups() (numbers []uint32) {
	for _, group := range node.groups {
		if group.state.GetMembership() != nil {
			numbers = append(numbers, group.number)
		}
	}
	for _, group := range node.config.InitialGroups {
		placement := node.placements[group.Number]
		if len(placement) == 0 && !node.identity.hasSeenDifferentSite {
			placement = group.Nodes
		}
		if slices.Contains(placement, node.config.Node) {
			numbers = append(numbers, group.Number)
		}
	}
	return numbers
}

// buildInitialStates returns the states of this node's replicas of Config.InitialGroups.
func (node *Node) buildInitialStates() []*pb.RaftReplicaState {
	var states []*pb.RaftReplicaState
	for _, group := range node.config.InitialGroups {
		index := slices.Index(group.Nodes, node.config.Node)
		if index < 0 {
			continue
		}
		membership := &pb.RaftMembership{NextSerial: firstSerial}
		for _, number := range group.Nodes {
			addMember(membership, number, founderIncarnation).IsLearner = false
		}
		states = append(states, &pb.RaftReplicaState{
			Group: group.Number, ReplicaId: membership.Members[index].ReplicaId, Incarnation: founderIncarnation,
			AppliedIndex: initialIndex, AppliedTerm: initialTerm, Membership: membership,
		})
	}
	return states
}

func (node *Node) bootstrapSite() {
	node.identity.phase = phaseRenewing
	states := node.buildInitialStates()
	node.environment.Store.Create(states, func() {
		node.runStep(func() {
			for _, state := range states {
				node.openGroup(state.Group).state = state
			}
			node.identity.nextIncarnation = founderIncarnation
		})
	})
}

// renewIdentity gives up all replica IDs. Their rows stay until their groups have removed them. It also
// forgets the peers, because their records may be from an abandoned history.
func (node *Node) renewIdentity() {
	// Without a site history, the new incarnation would agree with a peer that still serves in the abandoned one.
	var siteHistory *pb.SiteHistory
	if index := slices.IndexFunc(node.peers, node.isRenewalSource); index >= 0 {
		siteHistory = node.peers[index].siteHistory
	}
	node.stopReplicas()
	for _, group := range node.groups {
		group.recovered = nil
	}
	own := &node.identity
	seenIncarnation := own.incarnation
	for _, remote := range node.peers {
		seenIncarnation = max(seenIncarnation, remote.verdict.GetIncarnation())
		remote.record, remote.servedRecord, remote.agreement = DiskPosition{}, DiskPosition{}, agreement{}
		remote.isRecordChanged, remote.isUnmetSinceCopy = true, false
	}
	counter := seenIncarnation>>incarnationCounterShift + 1
	own.phase, own.nextIncarnation = phaseRenewing, counter<<incarnationCounterShift|uint64(node.random.Uint32())
	own.nextRuns, own.siteHistory, own.areRunsChanged = appendRun(nil, node.random.Uint64(), own.generation), siteHistory, true
	node.config.Logger.Info("joining the site under a new incarnation", "incarnation", own.nextIncarnation)
	node.config.OnIdentityChange()
}

// advanceIdentity publishes the record of a batch that has become durable.
func (node *Node) advanceIdentity(record *pb.RaftNodeRecord) {
	own := &node.identity
	own.generation = record.Generation
	if record.Incarnation == own.incarnation {
		return
	}
	own.incarnation, own.disk, own.isRejected, own.isInconsistent = record.Incarnation, DiskAssessment{}, false, false
	if record.Incarnation != founderIncarnation {
		own.runID, own.runs, own.startGeneration = own.getNextRunID(), own.nextRuns, record.Generation
		for _, remote := range node.peers {
			remote.agreement = agreement{}
		}
	}
	node.startReplicas()
}

func (node *Node) startReplicas() {
	node.identity.phase = phaseVerified
	for _, group := range node.groups {
		group.startReplica()
	}
	for _, remote := range node.peers {
		if remote.isListed {
			node.getEnvelope(remote, LaneControl)
		}
	}
	node.config.OnIdentityChange()
}
