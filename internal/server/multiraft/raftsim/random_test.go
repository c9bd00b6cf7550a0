package raftsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds of TestRandomFaults; the rack test runs a quarter of them")

// faultInjector draws faults of any kind and number, but loses at most one disk at a time.
type faultInjector struct {
	*checkedSite
	backups map[uint32]*Disk
	// incarnations holds the last checked incarnation of each node that has kept its disk since.
	incarnations map[uint32]uint64
}

// checkRecovery ends all faults. A node that discards an intact disk would recover too, but is wrong.
func (injector *faultInjector) checkRecovery() {
	injector.endFaults()
	injector.loop.RunFor(3 * time.Second) // Delayed messages and writes end.
	injector.waitForConvergence()
	injector.waitForProgress(5 * time.Second)
	for _, node := range injector.config.Nodes {
		incarnation := injector.getStatus(node).Incarnation
		if previous, found := injector.incarnations[node]; found && previous != incarnation {
			injector.failTest("node %d took a new incarnation although it kept its disk", node)
		}
		injector.incarnations[node] = incarnation
	}
}

func (injector *faultInjector) drawMachine() *Machine {
	return injector.Machines[injector.loop.Random.IntN(len(injector.Machines))]
}

func (injector *faultInjector) injectFault() {
	machine, random := injector.drawMachine(), injector.loop.Random
	number := random.IntN(len(injector.groups))
	holder := injector.findLeaseHolder(number)
	if holder != nil && random.IntN(2) == 0 {
		machine = holder.process.Machine
	}
	process := machine.Process
	faults := []func(){
		machine.Crash,
		func() { machine.Crash(); injector.startNodes(machine.Node) },
		func() { injector.startNodes(injector.config.Nodes...) },
		func() { injector.IsolateNode(machine.Node) },
		func() { injector.CutLink(machine.Node, injector.drawMachine().Node) },
		func() { injector.CutLink(injector.drawMachine().Node, machine.Node) },
		injector.HealLinks,
		injector.endFaults,
		func() { injector.backups[machine.Node] = machine.Disk.Clone() },
		func() { injector.moveGroup(number, injector.drawPlacement()...) },
		func() { machine.DiskLatency.Tail, machine.DiskLatency.TailRate = 3*time.Second, 0.05 },
		func() { machine.ExecutorLatency.Tail, machine.ExecutorLatency.TailRate = time.Second, 0.05 },
		func() {
			injector.LossRate, injector.DuplicateRate = 0.2*random.Float64(), 0.1*random.Float64()
			injector.NetworkLatency.Tail, injector.NetworkLatency.TailRate = 2*time.Second, 0.2*random.Float64()
		},
	}
	if process != nil {
		faults = append(faults, process.Pause, process.Resume)
	}
	if holder != nil {
		faults = append(faults, func() { holder.Post(func() { holder.group.TransferLeadership(injector.drawMachine().Node) }) })
	}
	faults[random.IntN(len(faults))]()
}

func (injector *faultInjector) drawPlacement() []uint32 {
	nodes := slices.Clone(injector.config.Nodes)
	injector.loop.Random.Shuffle(len(nodes), func(left, right int) { nodes[left], nodes[right] = nodes[right], nodes[left] })
	return nodes[:3]
}

func (injector *faultInjector) endFaults() {
	injector.HealLinks()
	injector.LossRate, injector.DuplicateRate, injector.NetworkLatency.TailRate = 0, 0, 0
	injector.startNodes(injector.config.Nodes...)
	for _, machine := range injector.Machines {
		machine.DiskLatency.TailRate, machine.ExecutorLatency.TailRate = 0, 0
		machine.Process.Resume()
	}
}

// loseDisk wipes a node or rolls it back. Only a rollback needs its witnesses to be reachable at the
// restart, as nothing else distinguishes an old disk from a current one.
func (injector *faultInjector) loseDisk() {
	machine, random := injector.drawMachine(), injector.loop.Random
	delete(injector.incarnations, machine.Node)
	if random.IntN(2) == 0 {
		machine.Crash()
		machine.Disk = NewDisk()
		return
	}
	injector.loop.RunFor(2 * time.Second)
	if injector.backups[machine.Node] == nil || random.IntN(2) == 0 {
		injector.backups[machine.Node] = machine.Disk.Clone()
		injector.loop.RunFor(injector.loop.DrawDelay(Latency{Usual: 30 * time.Millisecond}))
	}
	machine.Crash()
	machine.Disk = injector.backups[machine.Node].Clone()
	injector.startNodes(machine.Node)
	injector.waitUntil("the node is verified", 5*time.Second, func() bool { return machine.Process.Raft.GetStatus().IsVerified })
}

// runRandomFaults returns a summary of everything that was applied.
func runRandomFaults(test *testing.T, seed uint64) string {
	injector := &faultInjector{startCheckedSite(test, seed, 3+uint32(seed%3), 3), make(map[uint32]*Disk), make(map[uint32]uint64)}
	injector.checkRecovery()
	for range 3 {
		for range 40 {
			injector.injectFault()
			injector.loop.RunFor(injector.loop.DrawDelay(Latency{Usual: 400 * time.Millisecond, Tail: 2 * time.Second, TailRate: 0.2}))
		}
		injector.checkRecovery()
		injector.loseDisk()
	}
	injector.checkRecovery()
	summary := injector.loop.GetElapsedTime().String()
	for _, group := range injector.groups {
		summary += fmt.Sprintf(" %d:%x", len(group.hashes), group.hashes[len(group.hashes)-1])
	}
	return summary
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func TestSeedReplaysRun(t *testing.T) {
	if first, second := runRandomFaults(t, 1), runRandomFaults(t, 1); first != second {
		t.Errorf("two runs of one seed ended with %q and %q", first, second)
	}
}
