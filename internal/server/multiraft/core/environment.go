package core

import (
	"errors"
	"log/slog"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// Application is the replicated state machine of one group.
type Application interface {
	// Post runs functions serially and in order on the application's goroutine. It never blocks and
	// never runs function on the caller's stack. The other methods and the callbacks of
	// Group.Propose run through it.
	Post(function func())
	// Apply executes a committed command deterministically. It must not change command.
	Apply(store kv.Store, index uint64, command []byte) any
	// SetLeadership reports that the local replica leads term and has applied all earlier terms, or
	// that this leadership has ended.
	SetLeadership(term uint64, isLeader bool)
	// Reload reports that the rows were loaded, replaced by a snapshot or deleted.
	Reload()
}

// InitialGroup is a group as it exists at the first start of a site.
type InitialGroup struct {
	Number uint32
	Nodes  []uint32 // the voters; the first is the first leader
}

// Config configures a Node.
type Config struct {
	Node          uint32
	Peers         []uint32       // the nodes of the site; may include Node
	InitialGroups []InitialGroup // all groups of the site, equal on all nodes
	// NewApplication is called once per group, when this node first stores a replica of it. It must
	// not call methods of Node, or methods of Group other than GetNumber.
	NewApplication func(*Group) Application
	// IsReadyToVote delays the promotion of a local learner. It must be cheap and must not call
	// methods of Node or Group. nil means true.
	IsReadyToVote func(group uint32) bool
	// GetLogLimit returns the bytes that the log should not exceed. The rules of IsReadyToVote
	// apply. nil means no limit but the default ones.
	GetLogLimit func() int64
	// MayRebalance delays the return of a leadership to its preferred node. The rules of IsReadyToVote
	// apply. nil means true.
	MayRebalance func() bool
	// CountLeaderships returns a new map with the number of groups that each node of the site leads. It selects the
	// successors of a handover, and may be outdated. The rules of IsReadyToVote apply. nil means equal numbers.
	CountLeaderships func() map[uint32]int
	// AreInSameRack selects the voter that a learner replaces. The rules of IsReadyToVote apply. nil means false.
	AreInSameRack func(first, second uint32) bool
	// GetConditions and OnHealthChange connect the node's health.Detector. The rules of IsReadyToVote
	// apply. Each may be nil.
	GetConditions  func() health.Conditions
	OnHealthChange func(*pb.Degradation)
	// AssessDisk is called once, before the node writes. nil means the zero diskidentity.DiskAssessment.
	AssessDisk func(diskidentity.DiskHistory) diskidentity.DiskAssessment
	// OnDurable is called for each batch of the log, before its effects and without the node's lock. It may be nil.
	OnDurable func(diskidentity.DiskPosition)
	// IsSiteAdmitted reports whether the site's disks were found current, and HasCurrentPlacements whether SetPlacement has
	// been given the placements of the peers that serve. The rules of IsReadyToVote apply. nil means true.
	IsSiteAdmitted, HasCurrentPlacements func() bool
	// NeedsAdmission reports whether a local replica takes part in its group only while IsSiteAdmitted. The rules of IsReadyToVote apply. nil means false.
	NeedsAdmission func(group uint32) bool
	// MayElect reports whether this node may vote for a replica, its own included, whose log ends with the given
	// entry. The rules of IsReadyToVote apply. nil means true.
	MayElect func(group uint32, lastTerm, lastIndex uint64) bool
	// OnIdentityChange reports that GetStatus or AgreesWith of the diskidentity.Machine has another result. The rules of IsReadyToVote apply. It may be nil.
	OnIdentityChange func()
	Logger           *slog.Logger
}

func (config Config) addDefaults() Config {
	if config.AssessDisk == nil {
		config.AssessDisk = func(diskidentity.DiskHistory) diskidentity.DiskAssessment { return diskidentity.DiskAssessment{} }
	}
	if config.CountLeaderships == nil {
		config.CountLeaderships = func() map[uint32]int { return map[uint32]int{} }
	}
	if config.OnDurable == nil {
		config.OnDurable = func(diskidentity.DiskPosition) {}
	}
	if config.IsSiteAdmitted == nil {
		config.IsSiteAdmitted = func() bool { return true }
	}
	if config.HasCurrentPlacements == nil {
		config.HasCurrentPlacements = func() bool { return true }
	}
	if config.OnIdentityChange == nil {
		config.OnIdentityChange = func() {}
	}
	return config
}

// Environment is the I/O of a Node. The Node calls it while holding its lock, so no method may block
// or run a callback on the caller's stack.
type Environment struct {
	Now func() clock.Instant
	// TickOrigin is the phase of the heartbeats. It must not be later than Now.
	TickOrigin clock.Instant
	Seed       uint64 // must differ between starts of one node
	Network    Network
	Log        Log
	Store      Store
}

// Lane selects the connection that carries an envelope.
type Lane int

// The lanes to a peer.
const (
	LaneControl Lane = iota // heartbeats and votes
	LaneLog                 // entries and their acknowledgements
	laneCount
)

// Network reaches the other nodes of the site.
type Network interface {
	// Send passes envelope to Node.Receive of node. It may drop, delay, repeat or reorder envelopes.
	Send(node uint32, lane Lane, envelope *pb.RaftEnvelope)
	// SendSnapshot passes a consistent copy of the rows and state of group to Node.InstallSnapshot
	// of node. It reports the applied index of the copy once the replica holds it durably.
	SendSnapshot(node, group uint32, replicaID uint64, done func(index uint64, err error))
}

// Batch is one atomic write to the log.
type Batch struct {
	Node    *pb.RaftNodeRecord
	Records []*pb.RaftLogRecord
}

// Location is the position of a record in the log.
type Location struct {
	Segment        uint64
	Offset, Length uint32
}

// Placement is the position of a Batch in the log.
type Placement struct {
	Segment uint64
	Records []Location
}

// Log is the write-ahead log that all groups share. It consists of consecutively numbered segments
// of similar size. A failed write stops the process.
type Log interface {
	// Append makes batch durable. At most one call is in flight.
	Append(batch Batch, done func(Placement))
	// Read loads records. It may fail for a released segment.
	Read(locations []Location, done func([]*pb.RaftLogRecord, error))
	// Release discards the segments below segment.
	Release(segment uint64)
}

// Store holds the rows of all groups. Commits become durable in order, and at the latest by Flush.
// A failed write stops the process.
type Store interface {
	OpenGroup(group uint32) GroupStore
	// Create durably stores states for groups that have no rows.
	Create(states []*pb.RaftReplicaState, done func())
	// Flush makes all earlier commits durable.
	Flush(done func())
}

// GroupStore holds the rows of one group. It is used only inside Application.Post, and may block.
type GroupStore interface {
	kv.Store
	// Commit stores state atomically with the writes since the previous Commit.
	Commit(state *pb.RaftReplicaState)
	// Destroy durably and atomically deletes all rows and stores tombstone.
	Destroy(tombstone *pb.RaftReplicaState)
}

// The errors of Group.Propose.
var (
	// ErrLeadershipLost follows SetLeadership(term, false). The command may or may not be applied.
	ErrLeadershipLost = errors.New("leadership ended before the outcome of the command was known")
	// ErrCommandSize rejects a command that is empty or larger than MaxCommandSize.
	ErrCommandSize = errors.New("invalid command size")
)
