package core

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type identityPhase int

const (
	// phaseUnverified: the node waits for verdicts. It writes nothing, so that an outdated disk
	// cannot reach the generation that the peers remember.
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

// identity is what a node tells its peers about its disk. All of it is durable, except runID.
type identity struct {
	phase                      identityPhase
	incarnation                uint64
	runID                      uint64
	startGeneration            uint64
	generation                 uint64
	siteFingerprint            uint64
	nextIncarnation            uint64        // the incarnation of the next batch
	verificationTime           clock.Instant // from then on, the verdicts of a majority suffice
	isInconsistent             bool          // the log and the store do not belong together
	hasSeenDifferentSite       bool          // the site was founded with other groups than Config.InitialGroups
	hasReportedMissingVerdicts bool
}

func (own *identity) addIdentity(envelope *pb.RaftEnvelope) {
	envelope.Incarnation = own.incarnation
	envelope.RunId = own.runID
	envelope.StartGeneration = own.startGeneration
	envelope.Generation = own.generation
	envelope.SiteFingerprint = own.siteFingerprint
}

// GetDiskVersion returns nil unless the node has a running replica and has written since it started.
func (node *Node) GetDiskVersion() (version *pb.DiskVersion) {
	node.runStep(func() {
		hasReplica := slices.ContainsFunc(node.groups, func(group *Group) bool { return group.replica != nil })
		if own := &node.identity; hasReplica && own.generation > own.startGeneration {
			version = &pb.DiskVersion{Incarnation: own.incarnation, StartGeneration: own.startGeneration}
		}
	})
	return version
}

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

// checkIdentities exchanges verdicts, and reports whether the envelope's contents may be used.
func (node *Node) checkIdentities(remote *peer, envelope *pb.RaftEnvelope) bool {
	isOutdated := envelope.RunId != remote.runID && cmp.Or(
		cmp.Compare(envelope.Incarnation, remote.incarnation),
		cmp.Compare(envelope.StartGeneration, remote.generation)) < 0
	if !isOutdated {
		node.recordPeer(remote, envelope)
	}
	if envelope.NeedsVerdict || isOutdated && envelope.Verdict == nil {
		node.getEnvelope(remote, LaneControl).Verdict = &pb.RaftVerdict{
			RunId: envelope.RunId, IsOutdated: isOutdated, Incarnation: remote.incarnation,
		}
	}
	if verdict := envelope.Verdict; verdict != nil && verdict.RunId == node.identity.runID && node.identity.phase != phaseRenewing {
		// An outdated peer may have forgotten generations, but those that it remembers are real.
		if verdict.IsOutdated || !isOutdated {
			node.receiveVerdict(remote, envelope)
		}
	}
	return !isOutdated && node.identity.phase == phaseVerified
}

func (node *Node) recordPeer(remote *peer, envelope *pb.RaftEnvelope) {
	if envelope.Incarnation > remote.incarnation {
		remote.incarnation, remote.generation = envelope.Incarnation, 0
		node.writer.needsBatch = true
	}
	if envelope.RunId != remote.runID || envelope.Generation > remote.generation {
		remote.runID, remote.generation = envelope.RunId, max(remote.generation, envelope.Generation)
		remote.isRecordChanged = true
	}
}

func (node *Node) requestVerdicts() {
	for _, remote := range node.peers {
		if remote.isListed && !remote.hasConfirmed {
			node.getEnvelope(remote, LaneControl).NeedsVerdict = true
		}
	}
}

func (node *Node) receiveVerdict(remote *peer, envelope *pb.RaftEnvelope) {
	own := &node.identity
	if own.incarnation == emptyIncarnation && envelope.SiteFingerprint != own.siteFingerprint {
		if envelope.Incarnation == emptyIncarnation {
			return // Neither node can know whose initial groups are right.
		}
		own.siteFingerprint, own.hasSeenDifferentSite = envelope.SiteFingerprint, true
	}
	if envelope.Verdict.IsOutdated {
		node.config.Logger.Warn("a peer has seen a newer state of this node's disk", "peer", remote.node, "generation", own.generation)
		node.renewIdentity(envelope.Verdict.Incarnation)
		return
	}
	remote.hasConfirmed = true
	if own.phase == phaseUnverified {
		node.checkVerdicts()
	}
}

// checkVerdicts ends phaseUnverified if enough peers have confirmed the disk.
//
// Founding needs every peer: an empty node cannot tell a new site from one whose only witnesses of
// its earlier votes are down.
func (node *Node) checkVerdicts() {
	own := &node.identity
	missing, nodeCount := node.listMissingVerdicts()
	hasTimedOut := node.now >= own.verificationTime
	isFounder := own.incarnation == emptyIncarnation && !own.hasSeenDifferentSite && !own.isInconsistent &&
		len(node.buildInitialStates()) > 0
	switch {
	case len(missing) > 0 && (isFounder || !hasTimedOut || 2*len(missing) >= nodeCount):
		if hasTimedOut && !own.hasReportedMissingVerdicts {
			own.hasReportedMissingVerdicts = true
			node.config.Logger.Warn("waiting for peers to confirm this node's disk; the first start of a site needs all its nodes, with equal cluster files",
				"missing_peers", missing, "is_disk_empty", own.incarnation == emptyIncarnation)
		}
	case isFounder:
		node.bootstrapSite()
	case own.incarnation == emptyIncarnation || own.isInconsistent:
		node.renewIdentity(own.incarnation)
	default:
		node.startReplicas()
	}
}

func (node *Node) listMissingVerdicts() (missing []uint32, nodeCount int) {
	for _, remote := range node.peers {
		if remote.isListed {
			nodeCount++
			if !remote.hasConfirmed {
				missing = append(missing, remote.node)
			}
		}
	}
	return missing, nodeCount + 1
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

// renewIdentity gives up all replica IDs. Their rows stay until their groups have removed them.
func (node *Node) renewIdentity(seenIncarnation uint64) {
	node.stopReplicas()
	for _, group := range node.groups {
		group.recovered = nil
	}
	own := &node.identity
	counter := max(seenIncarnation, own.incarnation)>>incarnationCounterShift + 1
	own.phase, own.nextIncarnation = phaseRenewing, counter<<incarnationCounterShift|uint64(node.random.Uint32())
	node.config.Logger.Info("joining the site under a new incarnation", "incarnation", own.nextIncarnation)
}

// advanceIdentity publishes the record of a batch that has become durable.
func (node *Node) advanceIdentity(record *pb.RaftNodeRecord) {
	own := &node.identity
	own.generation = record.Generation
	if record.Incarnation == own.incarnation {
		return
	}
	own.incarnation = record.Incarnation
	if record.Incarnation != founderIncarnation {
		own.runID, own.startGeneration = node.random.Uint64(), record.Generation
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
}
