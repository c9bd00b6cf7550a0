// Package multiraft runs all Raft groups of a node on one log and one database.
package multiraft

import (
	"context"
	"errors"
	"log/slog"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/kv"
)

// Application is the replicated state machine of one group.
type Application interface {
	// Post runs functions serially and in order on the application's goroutine. It never blocks and
	// never runs function before it returns. The methods below and Propose callbacks run through it.
	Post(function func())
	// Apply executes a committed command deterministically.
	Apply(store kv.Store, index uint64, command []byte) any
	// SetLeadership reports that the local replica leads term and has applied all earlier terms, or
	// that this leadership has ended.
	SetLeadership(term uint64, isLeader bool)
	// Reload reports that the rows were loaded, replaced by a snapshot or deleted.
	Reload()
}

// Lane selects the connection that carries a message.
type Lane int

// The lanes to a peer. They must be separate connections.
const (
	LaneControl Lane = iota // heartbeats and votes
	LaneLog                 // log entries and their acknowledgements; one message can exceed 64 MiB
)

// Network reaches the other nodes of the site.
type Network interface {
	// Send delivers payload to Host.Receive of node, or drops it. It never blocks.
	Send(node uint32, lane Lane, payload []byte)
	// Call returns the result of Host.ServeSnapshot of node.
	Call(ctx context.Context, node uint32, request []byte) ([]byte, error)
}

// InitialGroup is a group as it exists at the first start of a site.
type InitialGroup struct {
	Number uint32
	Nodes  []uint32 // the voters; the first is the first leader
}

// Config configures a Host.
type Config struct {
	Node          uint32
	Directory     string
	Peers         []uint32       // the nodes of the site; may include Node
	InitialGroups []InitialGroup // all groups of the site, equal on all nodes
	Network       Network
	// NewApplication is called once per group, when this node first holds a replica of it. It must
	// not call methods of Host or Group.
	NewApplication func(*Group) Application
	// IsReadyToVote delays the promotion of a local learner. It must be cheap and must not call
	// methods of Host or Group. nil means true.
	IsReadyToVote func(group uint32) bool
	Logger        *slog.Logger
}

// Member is one replica of a group.
type Member struct {
	Node      uint32
	ReplicaID uint64
	IsLearner bool
	// The remaining fields are set only on the leader.
	IsActive   bool // answers heartbeats
	IsCaughtUp bool
	MatchIndex uint64
}

// GroupStatus describes the local replica of a group.
type GroupStatus struct {
	Group        uint32
	HasReplica   bool
	IsLearner    bool
	IsLeader     bool
	Leader       uint32 // node; 0 if unknown
	Term         uint64
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []Member
}

// PeerStatus describes another node of the site.
type PeerStatus struct {
	Node        uint32
	LastContact clock.Instant // 0 if not heard since Open
	Incarnation uint64
}

// Status describes a Host.
type Status struct {
	// IsVerified is false until the peers have confirmed that the disk is current.
	IsVerified bool
	// Incarnation rises whenever the node returns with an empty or outdated disk.
	Incarnation uint64
	Peers       []PeerStatus
	Groups      []GroupStatus
}

// Host runs all Raft groups of a node.
type Host struct{}

// Open loads or creates config.Directory. It does not wait for peers.
func Open(Config) (*Host, error) { return nil, errors.New("multiraft.Open is not implemented") }

// Close stops the host. The applications must keep running posted functions until it returns.
func (*Host) Close() error { return nil }

// Receive handles a payload that node passed to Network.Send. It keeps payload.
func (*Host) Receive(node uint32, payload []byte) error { return nil }

// ServeSnapshot handles a request that node passed to Network.Call.
func (*Host) ServeSnapshot(ctx context.Context, node uint32, request []byte) ([]byte, error) {
	return nil, nil
}

// SetPeers replaces the nodes of the site.
func (*Host) SetPeers(nodes []uint32) {}

// SetPlacement sets the nodes that should hold group; the first should lead it.
func (*Host) SetPlacement(group uint32, nodes []uint32) {}

// GetStatus returns the state of the node and of its replicas.
func (*Host) GetStatus() Status { return Status{} }

// ViewState calls view with a consistent snapshot of the rows of group, on the caller's goroutine.
func (*Host) ViewState(group uint32, view func(kv.Reader)) {}

// Group is the local end of one Raft group. It outlives the local replicas of the group.
type Group struct{}

// GetNumber returns the number of the group.
func (*Group) GetNumber() uint32 { return 0 }

// Reader returns the applied rows. It may be used only inside Application.Post.
func (*Group) Reader() kv.Reader { return nil }

// Propose replicates command if the local replica still leads term.
func (*Group) Propose(term uint64, command []byte, done func(result any, err error)) {}

// IsCongested reports that the caller should stop admitting work that leads to proposals.
func (*Group) IsCongested() bool { return false }

// HasLeaderLease reports that no other replica can be leader now.
func (*Group) HasLeaderLease() bool { return false }

// GetLeader returns the node of the leader, or 0.
func (*Group) GetLeader() uint32 { return 0 }

// GetStatus returns the state of the local replica.
func (*Group) GetStatus() GroupStatus { return GroupStatus{} }

// TransferLeadership moves leadership to the voter on node, if the local replica is the leader.
func (*Group) TransferLeadership(node uint32) {}
