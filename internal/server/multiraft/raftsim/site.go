package raftsim

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

// Config configures a Site.
type Config struct {
	Nodes         []uint32
	InitialGroups []core.InitialGroup
	// NewApplication is core.Config.NewApplication. The application's Post should be that of a
	// process.NewExecutor().
	NewApplication func(process *Process, group *core.Group) core.Application
	// IsReadyToVote is core.Config.IsReadyToVote. It may be nil.
	IsReadyToVote func(node, group uint32) bool
	// MayRebalance is core.Config.MayRebalance. It may be nil.
	MayRebalance func() bool
	// CountLeaderships is core.Config.CountLeaderships. It may be nil.
	CountLeaderships func() map[uint32]int
	// AreInSameRack is core.Config.AreInSameRack. It may be nil.
	AreInSameRack func(first, second uint32) bool
	// OnStart, if set, runs at each start of a node, for example to set the placements.
	OnStart func(process *Process)
	Logger  *slog.Logger // nil discards
}

// Site is a set of machines and their network. The exported fields may be changed at any time.
type Site struct {
	Machines []*Machine // in the order of Config.Nodes

	// Generation is that of the latest restore. Only nodes whose disks have the same one exchange messages.
	Generation int

	NetworkLatency          Latency
	LossRate, DuplicateRate float64

	loop      *Loop
	config    Config
	downLinks map[[2]uint32]bool
	// heartbeatCount counts the heartbeats that were sent.
	heartbeatCount int
}

// NewSite returns a site whose machines have empty disks and are not started.
func NewSite(loop *Loop, config Config) *Site {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	site := &Site{loop: loop, config: config, downLinks: make(map[[2]uint32]bool), NetworkLatency: Latency{Usual: time.Millisecond}}
	for _, node := range config.Nodes {
		site.Machines = append(site.Machines, newMachine(site, node))
	}
	return site
}

// GetMachine returns the machine of node, or nil.
func (site *Site) GetMachine(node uint32) *Machine {
	for _, machine := range site.Machines {
		if machine.Node == node {
			return machine
		}
	}
	return nil
}

// CutLink drops all traffic from one node to another, in that direction.
func (site *Site) CutLink(from, to uint32) { site.downLinks[[2]uint32{from, to}] = true }

// IsolateNode drops all traffic to and from node.
func (site *Site) IsolateNode(node uint32) {
	for _, other := range site.config.Nodes {
		site.CutLink(node, other)
		site.CutLink(other, node)
	}
}

// HealLinks brings all links up.
func (site *Site) HealLinks() { clear(site.downLinks) }

// Transmit runs receive on the process of node to, subject to the faults of the network.
func (site *Site) Transmit(from, to uint32, receive func(*Process)) {
	copyCount, generation := 1, site.GetMachine(from).Disk.Generation
	if site.loop.Random.Float64() < site.DuplicateRate {
		copyCount++
	}
	for range copyCount {
		if site.downLinks[[2]uint32{from, to}] || site.loop.Random.Float64() < site.LossRate {
			continue
		}
		site.loop.Schedule(site.loop.DrawDelay(site.NetworkLatency)+site.loop.DrawDelay(site.GetMachine(from).SendLatency), func() {
			if process := site.GetMachine(to).Process; process != nil && process.Machine.Disk.Generation == generation {
				process.runEvent(func() { receive(process) })
			}
		})
	}
}

// network implements core.Network.
type network struct{ process *Process }

func (network network) Send(to uint32, _ core.Lane, envelope *pb.RaftEnvelope) {
	machine := network.process.Machine
	sent := envelope.CloneVT()
	machine.site.heartbeatCount += len(sent.Heartbeats)
	machine.site.Transmit(machine.Node, to, func(receiver *Process) {
		if err := receiver.Raft.Receive(machine.Node, sent.CloneVT()); err != nil {
			panic(err)
		}
	})
}

// snapshotTimeout stands in for the transport's detection of a lost connection.
const snapshotTimeout = time.Second

func (network network) SendSnapshot(to, group uint32, replicaID uint64, done func(uint64, error)) {
	sender, site := network.process, network.process.Machine.site
	snapshot := sender.store.getGroup(group).copyContents()
	isDone := false
	finish := func(err error) {
		if !isDone {
			isDone = true
			done(snapshot.state.AppliedIndex, err)
		}
	}
	sender.Schedule(snapshotTimeout, func() { finish(errors.New("snapshot timeout")) })
	site.Transmit(sender.Machine.Node, to, func(receiver *Process) {
		ingest := func(state *pb.RaftReplicaState) {
			receiver.store.getGroup(group).ingestRows(state, snapshot.rows.Clone())
		}
		receiver.Raft.InstallSnapshot(replicaID, snapshot.state, ingest, func(err error) {
			site.Transmit(to, sender.Machine.Node, func(current *Process) {
				if current == sender {
					finish(err)
				}
			})
		})
	})
}
