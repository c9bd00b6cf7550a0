// Package diskidentity decides whether a node's disk may take part in the Raft groups of its site. Raft assumes that a
// replica never forgets a vote or an entry, which an empty, old or copied disk does. A Machine does no I/O, and knows the
// groups only through its Host. It is not safe for concurrent use.
//
// Invariants:
//   - Two nodes exchange Raft messages only while each one's disk descends from the state that the other last saw.
//   - A node whose disk is empty or outdated takes a new incarnation, and so gives up its replica IDs. It does so only
//     while each of its groups has a leader without it.
package diskidentity

import (
	"log/slog"
	"math/rand/v2"
	"time"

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
	// EmptyIncarnation is that of a disk with which no node has joined a site.
	EmptyIncarnation = 0
	// FounderIncarnation is that of the disks with which a site was founded.
	FounderIncarnation = 1
	// A later incarnation has a counter in its high bits and random low bits, so it is unique even if
	// the peer that supplied the counter missed an incarnation.
	incarnationCounterShift = 32
)

const (
	// verificationTimeout is how long a starting node waits for the verdict of a silent witness.
	verificationTimeout = 2 * time.Second
	// verdictLifetime is how long after its request a verdict proves that a group has a leader.
	verdictLifetime = time.Second
)

// Config configures a Machine. No field may be nil, and no function may call the Machine.
type Config struct {
	Node uint32
	// SiteFingerprint identifies the groups with which this node would found its site.
	SiteFingerprint uint64
	// AssessDisk is called once, by NewMachine.
	AssessDisk func(DiskHistory) DiskAssessment
	// IsSiteAdmitted reports whether the site's disks were found current, and HasCurrentPlacements whether the Host has
	// the placements of the peers that serve.
	IsSiteAdmitted, HasCurrentPlacements func() bool
	// OnChange reports that GetStatus or AgreesWith has another result.
	OnChange func()
	Random   *rand.Rand
	Logger   *slog.Logger
}

// Machine is what a node knows about its own disk and those of its peers.
type Machine struct {
	config Config
	host   Host
	peers  []*peer // sorted by node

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

// AcceptDisk lets an emptied disk found the site, and a suspect one start without its silent witnesses. It
// overrules no objection.
func (machine *Machine) AcceptDisk() { machine.isAccepted, machine.disk.IsEmptied = true, false }

// HasStartedReplicas reports whether the replicas of GetIncarnation may run.
func (machine *Machine) HasStartedReplicas() bool { return machine.phase == phaseVerified }

// IsVerified reports whether the replicas run, and no peer's objection keeps them from their groups.
func (machine *Machine) IsVerified() bool {
	return machine.phase == phaseVerified && !machine.isRejected
}

// GetIncarnation returns the durable incarnation.
func (machine *Machine) GetIncarnation() uint64 { return machine.incarnation }

// GetGeneration returns the number of durable batches.
func (machine *Machine) GetGeneration() uint64 { return machine.generation }

// HasStartedEmpty reports whether the current run began without a batch on the disk.
func (machine *Machine) HasStartedEmpty() bool { return machine.startGeneration == 0 }

// PostponeTimeout discounts a period in which this process did not run.
func (machine *Machine) PostponeTimeout(delay time.Duration) {
	machine.verificationTime = machine.verificationTime.Add(delay)
}

// AddIdentity describes this node's disk in an envelope to node number.
func (machine *Machine) AddIdentity(number uint32, envelope *pb.RaftEnvelope) {
	envelope.Incarnation = machine.incarnation
	envelope.RunId = machine.runID
	envelope.StartGeneration = machine.startGeneration
	envelope.Generation = machine.generation
	envelope.SiteFingerprint = machine.siteFingerprint
	envelope.AcceptedRunId, envelope.IsAdmitted = machine.getPeer(number).acceptedRunID, machine.config.IsSiteAdmitted()
	if envelope.NeedsVerdict || envelope.Verdict != nil {
		envelope.Runs, envelope.SiteHistory = machine.runs, machine.siteHistory
	}
}

func (machine *Machine) getNextRunID() uint64 { return machine.nextRuns[len(machine.nextRuns)-1].Id }

// isServing is pb.RaftVerdict.is_serving.
func (machine *Machine) isServing() bool {
	return machine.IsVerified() && machine.config.IsSiteAdmitted() && machine.host.HasLeader()
}

func (machine *Machine) updateHasServed() {
	if !machine.hasServed && machine.isServing() {
		machine.hasServed, machine.disk.IsSuspect = true, false
	}
}
