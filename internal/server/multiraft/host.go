// Package multiraft runs all Raft groups of a node on one write-ahead log and one database.
//
// Package core holds the protocol and its invariants. This package connects it to the clock, the
// disk (packages wal and pebblestore) and the network; package raftsim connects it to simulated ones.
//
// There is no Raft goroutine. Each input takes the core's lock on the goroutine where it arises (a
// proposer, a connection's reader, the log's writer or an application), and none holds it across I/O.
package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/pebblestore"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/wal"
)

// The types of package core that users of a Host need.
type (
	// Application is the replicated state machine of one group.
	Application = core.Application
	// Group is the local end of one Raft group.
	Group = core.Group
	// InitialGroup is a group as it exists at the first start of a site.
	InitialGroup = core.InitialGroup
	// Proposal is a command for Group.ProposeAll.
	Proposal = core.Proposal
	// Lane selects the connection that carries a message.
	Lane = core.Lane
	// Status describes a node.
	Status = core.Status
	// GroupStatus describes the local replica of a group.
	GroupStatus = core.GroupStatus
	// Member is one replica of a group.
	Member = core.Member
	// IdentityStatus describes the relation of a node to its site.
	IdentityStatus = diskidentity.Status
	// DiskHistory is the sequence of states that a disk has been in.
	DiskHistory = diskidentity.DiskHistory
	// DiskPosition is one state of a disk.
	DiskPosition = diskidentity.DiskPosition
	// DiskAssessment is what a node knows about its disk without its peers.
	DiskAssessment = diskidentity.DiskAssessment
)

// The lanes to a peer. They must be separate connections, so that heartbeats never wait for entries.
const (
	LaneControl = core.LaneControl
	LaneLog     = core.LaneLog
)

// Network reaches the other nodes of the site.
type Network interface {
	// Send delivers payload to Host.Receive of node, or drops it. It never blocks, and owns payload.
	Send(node uint32, lane Lane, payload []byte)
	// Call returns the result of Host.ServeSnapshot of node. It fails if the connection is lost.
	Call(ctx context.Context, node uint32, request []byte) ([]byte, error)
}

// Config configures a Host. core.Config describes the fields that the two share.
type Config struct {
	Node           uint32
	Directory      string
	Peers          []uint32
	InitialGroups  []InitialGroup
	Network        Network
	NewApplication func(*Group) Application
	IsReadyToVote  func(group uint32) bool
	GetLogLimit    func() int64
	MayRebalance   func() bool
	AreInSameRack  func(first, second uint32) bool
	GetConditions  func() health.Conditions
	OnHealthChange func(*pb.Degradation)
	OnWriteFailure diskio.FailureHandler
	ReadMeter      *diskio.ReadMeter
	// CountLeaderships must not block.
	CountLeaderships func() map[uint32]int
	// OnDamage, unless it is nil, gets the first damage of the state database. The node still votes and stores its log,
	// but an application that has read a damaged row is blocked, and so is Close. The caller must end the process.
	OnDamage func(error)
	// HasSpace, unless it is nil, reports whether the disk may take more of a snapshot.
	HasSpace func() bool
	// ScrubPause precedes each verification of the state database. 0 means none.
	ScrubPause time.Duration
	Logger     *slog.Logger

	AssessDisk                           func(DiskHistory) DiskAssessment
	OnDurable                            func(DiskPosition)
	IsSiteAdmitted, HasCurrentPlacements func() bool
	NeedsAdmission                       func(group uint32) bool
	MayElect                             func(group uint32, lastTerm, lastIndex uint64) bool
	OnIdentityChange                     func()
}

// Host runs all Raft groups of a node. It is safe for concurrent use.
type Host struct {
	node     *core.Node
	network  Network
	hasSpace func() bool
	store    *pebblestore.Store
	log      *wal.Log

	lifetime context.Context // ends when Close starts
	cancel   context.CancelFunc
	tasks    sync.WaitGroup // everything that uses store, except applications

	receiveSlots *semaphore.Weighted
	// spaceRetryTimes has, by group, the clock.Instant until which its snapshots are refused.
	spaceRetryTimes sync.Map

	mutex        sync.Mutex // is never held during a call to node
	applications []Application
	transfers    map[uint64]*snapshotTransfer
}

// Open loads or creates config.Directory. It does not wait for peers.
func Open(config Config) (*Host, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	host := &Host{
		network: config.Network, hasSpace: config.HasSpace, receiveSlots: semaphore.NewWeighted(maxReceivedSnapshotCount),
		transfers: make(map[uint64]*snapshotTransfer),
	}
	var err error
	if host.store, err = pebblestore.Open(filepath.Join(config.Directory, "state"), config.Logger, config.OnWriteFailure, config.ReadMeter); err != nil {
		return nil, err
	}
	if err := host.recoverNode(config); err != nil {
		return nil, errors.Join(err, host.store.Close())
	}
	host.lifetime, host.cancel = context.WithCancel(context.Background())
	host.tasks.Go(host.runTimers)
	if config.OnDamage != nil {
		host.store.NotifyDamage(config.OnDamage)
	}
	if config.ScrubPause > 0 {
		host.tasks.Go(func() { host.scrubStore(config.ScrubPause, config.Logger) })
	}
	return host, nil
}

func (host *Host) recoverNode(config Config) error {
	states, err := host.store.LoadStates()
	if err != nil {
		return err
	}
	recovery := core.NewRecovery(states)
	if host.log, err = wal.Open(filepath.Join(config.Directory, "log"), config.Logger, config.OnWriteFailure, recovery.AddBatch); err != nil {
		return err
	}
	host.node, err = core.NewNode(core.Config{
		Node: config.Node, Peers: config.Peers, InitialGroups: config.InitialGroups, IsReadyToVote: config.IsReadyToVote, Logger: config.Logger,
		GetLogLimit: config.GetLogLimit, MayRebalance: config.MayRebalance, GetConditions: config.GetConditions, OnHealthChange: config.OnHealthChange,
		AssessDisk: config.AssessDisk, OnDurable: config.OnDurable, OnIdentityChange: config.OnIdentityChange, AreInSameRack: config.AreInSameRack,
		IsSiteAdmitted: config.IsSiteAdmitted, HasCurrentPlacements: config.HasCurrentPlacements, NeedsAdmission: config.NeedsAdmission, MayElect: config.MayElect,
		CountLeaderships: config.CountLeaderships,
		NewApplication:   func(group *Group) Application { return host.registerApplication(config.NewApplication(group)) },
	}, core.Environment{Now: clock.Now, TickOrigin: clock.GetTickOrigin(), Seed: rand.Uint64(), Network: coreNetwork{host}, Log: host.log, Store: host.store}, recovery)
	if err != nil {
		return errors.Join(fmt.Errorf("recover %q: %w", config.Directory, diskio.MarkContentDamage(err)), host.log.Close())
	}
	return nil
}

func (host *Host) registerApplication(application Application) Application {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	host.applications = append(host.applications, application)
	return application
}

func (host *Host) runTimers() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			timer.Reset(host.node.RunTimers().Sub(clock.Now()))
		case <-host.lifetime.Done():
			return
		}
	}
}

// startTask makes Close wait for a matching tasks.Done. It reports false once Close has started.
func (host *Host) startTask() bool {
	host.mutex.Lock()
	defer host.mutex.Unlock()
	if host.lifetime.Err() != nil {
		return false
	}
	host.tasks.Add(1)
	return true
}

// Close ends all leaderships and closes the files. The applications must run posted functions until
// it returns, and may use Group.Reader only in functions that were posted before it was called.
func (host *Host) Close() error {
	host.node.Close()
	host.mutex.Lock()
	host.cancel()
	applications := host.applications
	host.mutex.Unlock()
	var barriers sync.WaitGroup
	for _, application := range applications {
		barriers.Add(1)
		application.Post(barriers.Done)
	}
	barriers.Wait()
	host.tasks.Wait()
	return errors.Join(host.log.Close(), host.store.Close())
}

// Receive handles a payload that node passed to Network.Send. It keeps payload.
func (host *Host) Receive(node uint32, payload []byte) error {
	envelope := &pb.RaftEnvelope{}
	if err := envelope.UnmarshalVTUnsafe(payload); err != nil {
		return fmt.Errorf("decode Raft envelope from node %d: %w", node, err)
	}
	return host.node.Receive(node, envelope)
}

// SetPeers replaces the nodes of the site.
func (host *Host) SetPeers(nodes []uint32) { host.node.SetPeers(nodes) }

// SetRemovedPeers calls core.Node.SetRemovedPeers.
func (host *Host) SetRemovedPeers(nodes []uint32) { host.node.SetRemovedPeers(nodes) }

// SetPlacement sets the nodes that should hold group; see core.Node.SetPlacement.
func (host *Host) SetPlacement(group uint32, nodes []uint32) { host.node.SetPlacement(group, nodes) }

// HandOverLeaderships is core.Node.HandOverLeaderships.
func (host *Host) HandOverLeaderships(groups []uint32) { host.node.HandOverLeaderships(groups) }

// GetStatus returns the state of the node and of its replicas.
func (host *Host) GetStatus() Status { return host.node.GetStatus() }

// GetIdentityStatus returns the relation of the node to its site.
func (host *Host) GetIdentityStatus() IdentityStatus { return host.node.GetIdentityStatus() }

// RecordSiteHistory calls core.Node.RecordSiteHistory.
func (host *Host) RecordSiteHistory(incarnation uint64, history *pb.SiteHistory) {
	host.node.RecordSiteHistory(incarnation, history)
}

// AgreesWith returns the result of core.Node.AgreesWith.
func (host *Host) AgreesWith(node uint32, runID uint64) bool {
	return host.node.AgreesWith(node, runID)
}

// ObeysRemoval returns the result of core.Node.ObeysRemoval.
func (host *Host) ObeysRemoval(history *pb.SiteHistory) bool { return host.node.ObeysRemoval(history) }

// SharesSiteHistory returns the result of core.Node.SharesSiteHistory.
func (host *Host) SharesSiteHistory(history *pb.SiteHistory) bool {
	return host.node.SharesSiteHistory(history)
}

// RequestVerdict calls core.Node.RequestVerdict.
func (host *Host) RequestVerdict(node uint32) { host.node.RequestVerdict(node) }

// AcceptDisk calls core.Node.AcceptDisk.
func (host *Host) AcceptDisk() { host.node.AcceptDisk() }

// ViewState calls view with a consistent snapshot of the rows of group, on the caller's goroutine.
// The snapshot may lack the commands that are being applied. A closed host passes no rows.
func (host *Host) ViewState(group uint32, view func(kv.Reader)) {
	if !host.startTask() {
		view(kv.NewMemory())
		return
	}
	defer host.tasks.Done()
	host.store.ViewGroup(group, func(_ *pb.RaftReplicaState, rows kv.Reader) { view(rows) })
}

// ScanState is pebblestore.View.ScanValues on a snapshot of the rows of group. It calls onSnapshot once it has that. It must precede Close.
func (host *Host) ScanState(group uint32, onSnapshot func(), prefix []byte, isSelected func(key []byte) bool, visit func(value []byte) bool) error {
	view, _, err := host.store.OpenView(group)
	if err != nil {
		return err
	}
	defer view.Close()
	onSnapshot()
	return view.ScanValues(prefix, isSelected, visit)
}

// StartFlush starts to write the database's memory table, after which compactions can free deleted rows.
func (host *Host) StartFlush() { host.store.StartFlush() }

// ReclaimSpace is pebblestore.Store.ReclaimSpace. It does nothing after Close.
func (host *Host) ReclaimSpace(ctx context.Context) error {
	if !host.startTask() {
		return nil
	}
	defer host.tasks.Done()
	return host.store.ReclaimSpace(ctx)
}

// coreNetwork implements core.Network.
type coreNetwork struct{ host *Host }

func (network coreNetwork) Send(node uint32, lane Lane, envelope *pb.RaftEnvelope) {
	payload, err := envelope.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode Raft envelope: %w", err))
	}
	network.host.network.Send(node, lane, payload)
}

func (network coreNetwork) SendSnapshot(node, group uint32, replicaID uint64, done func(uint64, error)) {
	network.host.tasks.Go(func() { done(network.host.sendSnapshot(node, group, replicaID)) })
}
