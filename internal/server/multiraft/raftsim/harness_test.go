package raftsim

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/server/multiraft/core"
)

var isLogged = flag.Bool("log", false, "print the log of each simulated node")

// checkedSite runs a hash chain on each group, and checks after every event that
//   - all replicas apply the same commands in the same order, so no applied command is lost;
//   - at most one replica of a group holds a lease;
//   - a replica that holds a lease has applied every command that any replica has applied.
type checkedSite struct {
	*Site
	test              *testing.T
	loop              *Loop
	groups            []*checkedGroup
	isReadyToVote     bool
	delaysRebalancing bool
	commandCount      uint64
	commandPadding    int
	description       string // starts the message of a failure
}

type checkedGroup struct {
	placement    []uint32
	hashes       []uint64 // after each command
	applications []*chainApplication
	successCount int
	lastTerm     uint64 // of the last lease seen
}

// chainApplication keeps the number of applied commands and a hash of all of them.
type chainApplication struct {
	*Executor
	site         *checkedSite
	process      *Process
	group        *core.Group
	leaderTerm   uint64 // 0 unless it leads
	pendingCount int
}

var chainKey = []byte("chain")

func readChain(reader kv.Reader) (count, hash uint64) {
	if value, found := reader.Get(chainKey); found {
		return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
	}
	return 0, 0
}

func (application *chainApplication) Reload() {}

func (application *chainApplication) Apply(store kv.Store, _ uint64, command []byte) any {
	if application.isAbandoned() {
		return nil
	}
	count, hash := readChain(store)
	hash = xxh3.HashSeed(command, hash)
	store.Set(chainKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, count+1), hash))
	group := application.site.groups[application.group.GetNumber()]
	if count == uint64(len(group.hashes)) {
		group.hashes = append(group.hashes, hash)
	} else if group.hashes[count] != hash {
		application.site.failTest("node %d applied a different command %d in group %d", application.process.Machine.Node, count, application.group.GetNumber())
	}
	return binary.BigEndian.Uint64(command)
}

func (application *chainApplication) SetLeadership(term uint64, isLeader bool) {
	if isLeader && application.leaderTerm != 0 || !isLeader && application.leaderTerm != term {
		application.site.failTest("SetLeadership(%d, %t) while leading term %d", term, isLeader, application.leaderTerm)
	}
	if application.leaderTerm = term; !isLeader {
		application.leaderTerm = 0
	}
}

func (application *chainApplication) proposeCommand() {
	site, term := application.site, application.leaderTerm
	if term == 0 {
		return
	}
	site.commandCount++
	commandID := site.commandCount
	application.pendingCount++
	command := append(binary.BigEndian.AppendUint64(nil, commandID), make([]byte, site.commandPadding)...)
	application.group.Propose(term, command, func(result any, err error) {
		application.pendingCount--
		if err != nil && application.leaderTerm == term || err == nil && result != commandID {
			site.failTest("command %d of term %d got result %v and error %v while leading term %d", commandID, term, result, err, application.leaderTerm)
		}
		if err == nil {
			site.groups[application.group.GetNumber()].successCount++
		}
	})
}

// newCheckedSite returns a stopped site of nodes 1 to nodeCount.
func newCheckedSite(test *testing.T, seed uint64, nodeCount, groupCount uint32) *checkedSite {
	site := &checkedSite{test: test, loop: NewLoop(seed), isReadyToVote: true}
	config := Config{
		NewApplication: site.newApplication, OnStart: site.setPlacements, AreInSameRack: areInSameRack, CountLeaderships: site.countLeaderships,
		IsReadyToVote: func(_, _ uint32) bool { return site.isReadyToVote },
		MayRebalance:  func() bool { return !site.delaysRebalancing },
	}
	if *isLogged {
		config.Logger = slog.New(slog.NewTextHandler(test.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: site.replaceLogTime}))
	}
	for index := range nodeCount {
		config.Nodes = append(config.Nodes, index+1)
	}
	for number := range groupCount {
		group := &checkedGroup{}
		for index := range min(3, nodeCount) {
			group.placement = append(group.placement, (number+index)%nodeCount+1)
		}
		site.groups = append(site.groups, group)
		config.InitialGroups = append(config.InitialGroups, core.InitialGroup{Number: number, Nodes: group.placement})
	}
	site.Site, site.loop.AfterEvent = NewSite(site.loop, config), site.checkLeases
	return site
}

// startCheckedSite returns a site in which each group has committed commands.
func startCheckedSite(test *testing.T, seed uint64, nodeCount, groupCount uint32) *checkedSite {
	site := newCheckedSite(test, seed, nodeCount, groupCount)
	site.startNodes(site.config.Nodes...)
	site.runWorkload()
	site.waitForProgress(time.Second)
	return site
}

func (site *checkedSite) replaceLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		attribute.Value = slog.DurationValue(site.loop.GetElapsedTime())
	}
	return attribute
}

func (site *checkedSite) failTest(format string, arguments ...any) {
	site.test.Helper()
	site.test.Fatalf("%sat %v: "+format, append([]any{site.description, site.loop.GetElapsedTime()}, arguments...)...)
}

func (site *checkedSite) newApplication(process *Process, group *core.Group) core.Application {
	application := &chainApplication{Executor: process.NewExecutor(), site: site, process: process, group: group}
	checked := site.groups[group.GetNumber()]
	checked.applications = append(slices.DeleteFunc(checked.applications, func(old *chainApplication) bool {
		return old.process.Machine == process.Machine
	}), application)
	return application
}

func (site *checkedSite) setPlacements(process *Process) {
	for number, group := range site.groups {
		process.Raft.SetPlacement(uint32(number), group.placement)
	}
}

func (site *checkedSite) moveGroup(number int, placement ...uint32) {
	site.groups[number].placement = placement
	for _, machine := range site.Machines {
		if process := machine.Process; process != nil {
			process.scheduleAfter(site.NetworkLatency, func() { site.setPlacements(process) })
		}
	}
}

func (site *checkedSite) startNodes(nodes ...uint32) {
	for _, node := range nodes {
		if err := site.GetMachine(node).Start(); err != nil {
			site.failTest("start node %d: %v", node, err)
		}
	}
}

func (application *chainApplication) isAlive() bool {
	return application.process.Machine.Process == application.process && !application.isAbandoned()
}

func (application *chainApplication) isAbandoned() bool {
	return application.process.Machine.Disk.Generation != application.site.Generation
}

func (site *checkedSite) findLeaseHolder(number int) *chainApplication {
	var holder *chainApplication
	for _, application := range site.groups[number].applications {
		if !application.isAlive() || !application.group.HasLeaderLease() {
			continue
		}
		if holder != nil {
			site.failTest("nodes %d and %d both hold the lease of group %d", holder.process.Machine.Node, application.process.Machine.Node, number)
		}
		holder = application
	}
	return holder
}

func (site *checkedSite) checkLeases() {
	for number, group := range site.groups {
		holder := site.findLeaseHolder(number)
		if holder == nil {
			continue
		}
		// A follower may apply a command of the current term before the leader does.
		if count, _ := readChain(holder.group.GetReader()); int(count)+holder.pendingCount < len(group.hashes) || holder.leaderTerm < group.lastTerm {
			site.failTest("node %d holds the lease of group %d in term %d after term %d, with %d of %d commands",
				holder.process.Machine.Node, number, holder.leaderTerm, group.lastTerm, count, len(group.hashes))
		}
		group.lastTerm = holder.leaderTerm
	}
}

// runWorkload makes everything that takes itself for a leader propose, with or without a lease.
func (site *checkedSite) runWorkload() {
	const maxPendingCount = 20
	for _, application := range site.groups[site.loop.Random.IntN(len(site.groups))].applications {
		if application.leaderTerm != 0 && application.pendingCount < maxPendingCount && len(application.functions) < maxPendingCount {
			application.Post(application.proposeCommand)
		}
	}
	site.loop.Schedule(site.loop.DrawDelay(Latency{Usual: 20 * time.Millisecond}), site.runWorkload)
}

func (site *checkedSite) waitUntil(description string, timeout time.Duration, isDone func() bool) {
	site.test.Helper()
	if site.loop.RunUntil(timeout, isDone) {
		return
	}
	for _, machine := range site.Machines {
		if machine.Process != nil {
			site.test.Logf("node %d: %+v", machine.Node, machine.Process.Raft.GetStatus())
		}
	}
	site.failTest("timeout of %v while waiting until %s", timeout, description)
}

// waitForProgress waits until every group has acknowledged more commands than were pending.
func (site *checkedSite) waitForProgress(timeout time.Duration) {
	site.test.Helper()
	var targets []int
	for _, group := range site.groups {
		targets = append(targets, group.successCount+1)
		for _, application := range group.applications {
			if application.isAlive() && !application.process.isPaused {
				targets[len(targets)-1] += application.pendingCount
			}
		}
	}
	site.waitUntil("every group commits", timeout, func() bool {
		for number, group := range site.groups {
			if group.successCount < targets[number] {
				return false
			}
		}
		return true
	})
}

// isConverged reports that each group is led by its preferred node and has caught-up voters on
// exactly its placement, and that no other node has its rows.
func (site *checkedSite) isConverged() bool {
	for number, group := range site.groups {
		holder := site.findLeaseHolder(number)
		if holder == nil || holder.process.Machine.Node != group.placement[0] {
			return false
		}
		members := holder.group.GetStatus().Members
		if len(members) != len(group.placement) || slices.ContainsFunc(members, func(member core.Member) bool {
			return member.IsLearner || !member.IsActive || !member.IsCaughtUp || !slices.Contains(group.placement, member.Node)
		}) {
			return false
		}
		for _, application := range group.applications {
			count, _ := readChain(application.group.GetReader())
			isPlaced := slices.Contains(group.placement, application.process.Machine.Node)
			if application.isAlive() && (isPlaced != (count > 0) || isPlaced != application.group.GetStatus().HasReplica) {
				return false
			}
		}
	}
	return true
}

func (site *checkedSite) waitForConvergence() {
	site.test.Helper()
	site.waitUntil("the groups match their placements", 30*time.Second, site.isConverged)
}
