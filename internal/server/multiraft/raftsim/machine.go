package raftsim

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/diskidentity"
)

// maxClockDrift is the largest relative error of a machine's clock rate.
const maxClockDrift = 0.02

// Machine is the hardware of one node. The latencies may be changed at any time.
type Machine struct {
	Node    uint32
	Process *Process // nil while the node is down
	// Disk is the durable state. While the node is down, it may be replaced by NewDisk or a Clone.
	Disk *Disk
	// Assessment is what the next start knows about Disk.
	Assessment diskidentity.DiskAssessment
	// IsSuspended keeps the node's site from being admitted.
	IsSuspended bool
	// NeedsAdmission applies core.Config.NeedsAdmission to all groups.
	NeedsAdmission bool

	DiskLatency     Latency
	ExecutorLatency Latency // before each posted function
	// ApplyLatency and SendLatency, if set, are added for the applications and for each message of this machine.
	ApplyLatency, SendLatency Latency
	Conditions                health.Conditions
	// Degradation is the state that the running process has announced.
	Degradation *pb.Degradation

	site        *Site
	clockOffset time.Duration
	clockRate   float64
}

func newMachine(site *Site, node uint32) *Machine {
	random := site.loop.Random
	return &Machine{
		Node: node, Disk: NewDisk(), site: site,
		DiskLatency: Latency{Usual: 3 * time.Millisecond}, ExecutorLatency: Latency{Usual: 100 * time.Microsecond},
		clockOffset: time.Minute + time.Duration(random.Int64N(int64(time.Hour))), clockRate: 1 + maxClockDrift*(2*random.Float64()-1),
	}
}

// Now reads the machine's clock.
func (machine *Machine) Now() clock.Instant {
	return clock.Instant(machine.clockOffset).Add(time.Duration(float64(machine.site.loop.elapsed) * machine.clockRate))
}

// Start starts the node from its disk, unless it is running.
func (machine *Machine) Start() error {
	if machine.Process != nil {
		return nil
	}
	site, process := machine.site, &Process{Machine: machine}
	if len(machine.Disk.batches) == 0 {
		machine.Disk.Generation = site.Generation
	}
	process.store = newStore(process)
	config := core.Config{
		Node: machine.Node, Peers: site.config.Nodes, InitialGroups: site.config.InitialGroups, Logger: site.config.Logger.With("node", machine.Node),
		NewApplication: func(group *core.Group) core.Application { return site.config.NewApplication(process, group) },
		AssessDisk:     func(diskidentity.DiskHistory) diskidentity.DiskAssessment { return machine.Assessment },
		IsSiteAdmitted: func() bool { return !machine.IsSuspended },
		NeedsAdmission: func(uint32) bool { return machine.NeedsAdmission },
		MayRebalance:   site.config.MayRebalance,
		AreInSameRack:  site.config.AreInSameRack,
		GetConditions:  func() health.Conditions { return machine.Conditions },
		OnHealthChange: func(degradation *pb.Degradation) { machine.Degradation = degradation },
	}
	config.CountLeaderships = site.config.CountLeaderships
	if isReadyToVote := site.config.IsReadyToVote; isReadyToVote != nil {
		config.IsReadyToVote = func(group uint32) bool { return isReadyToVote(machine.Node, group) }
	}
	environment := core.Environment{Now: machine.Now, TickOrigin: machine.Now(), Seed: site.loop.Random.Uint64(), Network: network{process}, Log: diskLog{process}, Store: process.store}
	var err error
	if process.Raft, err = core.NewNode(config, environment, machine.Disk.buildRecovery()); err != nil {
		return err
	}
	machine.Process = process
	process.Schedule(0, process.runTimers)
	if site.config.OnStart != nil {
		site.config.OnStart(process)
	}
	return nil
}

// Crash cuts the power.
func (machine *Machine) Crash() { machine.Process, machine.Degradation = nil, nil }

// Process is one run of a node.
type Process struct {
	Machine *Machine
	Raft    *core.Node

	store        *store
	isPaused     bool
	pausedEvents []func()
}

// Schedule runs function after delay, or after the pause that covers that time, or never if the
// process has crashed by then.
func (process *Process) Schedule(delay time.Duration, function func()) {
	process.Machine.site.loop.Schedule(delay, func() { process.runEvent(function) })
}

func (process *Process) scheduleAfter(latency Latency, function func()) {
	process.Schedule(process.Machine.site.loop.DrawDelay(latency), function)
}

func (process *Process) runEvent(function func()) {
	switch {
	case process.Machine.Process != process:
	case process.isPaused:
		process.pausedEvents = append(process.pausedEvents, function)
	default:
		function()
	}
}

func (process *Process) runTimers() {
	delay := process.Raft.RunTimers().Sub(process.Machine.Now())
	process.Schedule(time.Duration(float64(delay)/process.Machine.clockRate)+time.Microsecond, process.runTimers)
}

// Pause stops the process, but not its clock.
func (process *Process) Pause() { process.isPaused = true }

// Resume continues the process. The events of the pause run in a random order.
func (process *Process) Resume() {
	for _, function := range process.pausedEvents {
		process.scheduleAfter(Latency{Usual: time.Millisecond}, function)
	}
	process.isPaused, process.pausedEvents = false, nil
}

// Executor stands in for the goroutine of an application.
type Executor struct {
	process   *Process
	functions []func()
}

// NewExecutor returns an idle executor.
func (process *Process) NewExecutor() *Executor { return &Executor{process: process} }

// Post implements core.Application.Post.
func (executor *Executor) Post(function func()) {
	executor.functions = append(executor.functions, function)
	if len(executor.functions) == 1 {
		executor.scheduleFirst()
	}
}

func (executor *Executor) scheduleFirst() {
	machine := executor.process.Machine
	executor.process.Schedule(machine.site.loop.DrawDelay(machine.ExecutorLatency)+machine.site.loop.DrawDelay(machine.ApplyLatency), executor.runFirst)
}

func (executor *Executor) runFirst() {
	executor.functions[0]()
	executor.functions[0] = nil
	if executor.functions = executor.functions[1:]; len(executor.functions) > 0 {
		executor.scheduleFirst()
	}
}
