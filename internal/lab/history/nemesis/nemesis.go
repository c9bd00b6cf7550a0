// Package nemesis injects a seeded sequence of faults into a simulation, and records them.
//
// Invariants:
//   - One node fault is active at a time, and the next fault begins only after all replicas have
//     recovered, so a node fault never costs a site its majority.
//   - Clock jumps and overlapping faults have their own random streams, so they do not change the
//     order, the targets or the lengths of a seed's other faults.
//   - A fault of InjectFaults is undone before it is recorded, even if the context has ended.
//   - The first mount of each site is never a target, so that commands can use it.
package nemesis

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// Nemesis injects faults. InjectFaults needs LAN faults, and at least three sites with three
// nodes and two mounts each.
type Nemesis struct {
	Simulation *sim.Simulation
	Sites      []sim.SiteStatus
	Recorder   *history.Recorder
	// WaitUntilReplicated returns once every shard and extent has all its replicas.
	WaitUntilReplicated func(context.Context) error
	// RunAdminCommand runs roamfs with an admin certificate. WaitForNodes returns once check accepts the status of each of ids.
	RunAdminCommand func(arguments ...string) error
	WaitForNodes    func(ids []string, check func(admin.NodeStatus) bool) error
	Progress        io.Writer
	Seed            uint64
	// HasOverlaps adds a node fault to each fault of a link or a mount, which tests failovers during
	// cuts. It is off because a refusal can then take over 5 s, a limit in docs/guarantees.md that the
	// checker still reports. Set it to search for wrong answers (journal/history-checking.md).
	HasOverlaps bool

	random *rand.Rand
	// overlapper injects the node faults of HasOverlaps.
	overlapper *Nemesis
}

// The random streams of a seed.
const (
	streamRounds = iota
	streamClockJumps
	streamOverlaps
)

// longestOverlapDelay lets a node fault begin at any stage of the detection of another fault.
const longestOverlapDelay = 4 * time.Second

// forkStream returns a copy of n that draws from stream, for use on another goroutine.
func (n *Nemesis) forkStream(stream uint64) *Nemesis {
	fork := *n
	fork.random = rand.New(rand.NewPCG(n.Seed, stream))
	return &fork
}

// definition describes one fault. inject applies it, waits, and undoes it.
type definition struct {
	name string
	kind history.FaultKind
	// repetitionCount is above 1 for a fault that flaps. Each repetition is recorded by itself.
	repetitionCount int
	chooseTargets   func(*Nemesis) []string
	inject          func(n *Nemesis, targets []string) error
}

// ListFaultNames returns the names of the faults that any simulation can have.
func ListFaultNames() []string { return append(listNames(definitions), clockJumpName) }

func listNames(faults []definition) (names []string) {
	for _, fault := range faults {
		names = append(names, fault.name)
	}
	return names
}

// CheckFaultNames returns an error for the first name that is not a fault.
func CheckFaultNames(names []string) error {
	known := slices.Concat(ListFaultNames(), ListMaintenanceFaultNames(), ListRackFaultNames(), ListDiskFaultNames())
	for _, name := range names {
		if !slices.Contains(known, name) {
			return fmt.Errorf("unknown fault %q; the faults are %v", name, known)
		}
	}
	return nil
}

// InjectFaults injects the named faults in rounds, each in a new random order. It stops after
// duration, or after one round if duration is 0. Clock jumps are in no round, and recur throughout.
func (n *Nemesis) InjectFaults(ctx context.Context, names []string, duration time.Duration) error {
	n.random = rand.New(rand.NewPCG(n.Seed, streamRounds))
	n.overlapper = n.forkStream(streamOverlaps)
	jumpContext, stopJumps := context.WithCancel(ctx)
	var jumps errgroup.Group
	if slices.Contains(names, clockJumpName) {
		jumper := n.forkStream(streamClockJumps)
		jumps.Go(func() error { return jumper.jumpClocks(jumpContext) })
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == clockJumpName })
	if len(names) == 0 && duration == 0 {
		duration = clockJumpsDuration
	}
	err := n.injectRounds(ctx, names, duration)
	stopJumps()
	return errors.Join(err, jumps.Wait())
}

func (n *Nemesis) injectRounds(ctx context.Context, names []string, duration time.Duration) error {
	deadline, known := time.Now().Add(duration), slices.Concat(definitions, maintenanceFaults, rackFaults, diskFaults)
	for len(names) > 0 {
		for _, index := range n.random.Perm(len(names)) {
			if ctx.Err() != nil || duration > 0 && time.Now().After(deadline) {
				return ctx.Err()
			}
			time.Sleep(n.drawDuration(time.Second, 2*time.Second))
			if err := n.injectFault(ctx, known[slices.IndexFunc(known, func(d definition) bool { return d.name == names[index] })]); err != nil {
				return err
			}
		}
		if duration == 0 {
			break
		}
	}
	return clock.SleepFor(ctx, time.Until(deadline))
}

// RestartAllSites kills every node at once and starts it again, so that only stored state remains.
func (n *Nemesis) RestartAllSites(ctx context.Context) error {
	return n.injectFault(ctx, definition{"cluster-restart", history.FaultSiteDown, 1, (*Nemesis).listSiteNames, func(n *Nemesis, sites []string) error {
		return n.interruptProcesses(sim.KindNode, n.listNodes(sites), sim.ActionKill, 0)
	}})
}

// injectFault returns once the cluster has recovered from the fault and from any that overlaps it.
func (n *Nemesis) injectFault(ctx context.Context, d definition) error {
	var overlap errgroup.Group
	if n.HasOverlaps && !d.stopsNodes() {
		overlap.Go(n.overlapper.applyNodeFault)
	}
	if err := errors.Join(n.applyFault(d), overlap.Wait()); err != nil {
		return err
	}
	if d.kind == history.FaultPartition || d.kind == history.FaultSiteDown {
		time.Sleep(check.RecoveryLimit) // Otherwise this fault would excuse errors during the next.
	}
	if err := n.WaitUntilReplicated(ctx); err != nil {
		return fmt.Errorf("after the fault %s: %w", d.name, err)
	}
	return nil
}

func (n *Nemesis) applyNodeFault() error {
	time.Sleep(min(n.drawDuration(0, longestOverlapDelay), n.drawDuration(0, longestOverlapDelay)))
	return n.applyFault(nodeFaults[n.random.IntN(len(nodeFaults))])
}

func (n *Nemesis) applyFault(d definition) error {
	targets := d.chooseTargets(n)
	fmt.Fprintf(n.Progress, "%s Injecting %s into %v\n", history.FormatTime(time.Now().UnixNano()), d.name, targets)
	for repetition := range d.repetitionCount {
		if repetition > 0 {
			time.Sleep(n.drawDuration(100*time.Millisecond, time.Second))
		}
		if err := n.recordFault(d.kind, d.name, targets, func() error { return d.inject(n, targets) }); err != nil {
			return fmt.Errorf("fault %s of %v: %w", d.name, targets, err)
		}
	}
	return nil
}

// recordFault records a fault that lasts as long as the call of inject.
func (n *Nemesis) recordFault(kind history.FaultKind, name string, targets []string, inject func() error) error {
	fault := &history.Fault{Kind: kind, Name: name, Targets: targets, StartNs: history.GetTimeNs()}
	err := inject()
	fault.EndNs = history.GetTimeNs()
	n.Recorder.RecordFault(fault)
	return err
}

func (n *Nemesis) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(n.random.Int64N(int64(longest-shortest)))
}

func (n *Nemesis) listSiteNames() (names []string) {
	for _, site := range n.Sites {
		names = append(names, site.Name)
	}
	return names
}

func (n *Nemesis) listNodes(siteNames []string) (ids []string) {
	for _, site := range n.Sites {
		if slices.Contains(siteNames, site.Name) {
			for _, node := range site.Nodes {
				ids = append(ids, node.ID)
			}
		}
	}
	return ids
}

// chooseNodes returns one node of each site. Each node leads some shards, and a third of them are
// the gateway of any one link.
func (n *Nemesis) chooseNodes() (ids []string) {
	for _, site := range n.Sites {
		ids = append(ids, site.Nodes[n.random.IntN(len(site.Nodes))].ID)
	}
	return ids
}

func (n *Nemesis) chooseMounts() (ids []string) {
	for _, site := range n.Sites {
		ids = append(ids, site.Mounts[1+n.random.IntN(len(site.Mounts)-1)].ID)
	}
	return ids
}

func (n *Nemesis) chooseSite() []string { return n.chooseLink()[:1] }

func (n *Nemesis) chooseLink() []string {
	order := n.random.Perm(len(n.Sites))
	return []string{n.Sites[order[0]].Name, n.Sites[order[1]].Name}
}
