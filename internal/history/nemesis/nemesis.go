// Package nemesis injects a seeded sequence of faults into a simulation, and records them.
//
// Invariants:
//   - One fault is active at a time, and the next begins only after all replicas have recovered,
//     so a node fault never costs a site its majority.
//   - A fault is undone before it is recorded, even if the context has ended.
//   - The first mount of each site is never a target, so that commands can use it.
package nemesis

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/history"
	"github.com/guhl-pictures/roamfs/internal/history/check"
	"github.com/guhl-pictures/roamfs/internal/sim"
)

// Nemesis injects faults. The simulation needs LAN faults, and at least three sites with three
// nodes and two mounts each.
type Nemesis struct {
	Simulation *sim.Simulation
	Recorder   *history.Recorder
	// WaitUntilReplicated returns once every shard and extent has all its replicas.
	WaitUntilReplicated func() error
	Progress            io.Writer
	Seed                uint64

	random *rand.Rand
	sites  []sim.SiteStatus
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

// ListFaultNames returns the names of all faults.
func ListFaultNames() (names []string) {
	for _, fault := range definitions {
		names = append(names, fault.name)
	}
	return names
}

// CheckFaultNames returns an error for the first name that is not a fault.
func CheckFaultNames(names []string) error {
	for _, name := range names {
		if !slices.Contains(ListFaultNames(), name) {
			return fmt.Errorf("unknown fault %q; the faults are %v", name, ListFaultNames())
		}
	}
	return nil
}

// InjectFaults injects the named faults in rounds, each in a new random order. It stops after
// duration, or after one round if duration is 0.
func (n *Nemesis) InjectFaults(ctx context.Context, names []string, duration time.Duration) error {
	status, err := n.Simulation.GetStatus()
	if err != nil {
		return err
	}
	n.random, n.sites = rand.New(rand.NewPCG(n.Seed, 0)), status.Sites
	deadline := time.Now().Add(duration)
	for len(names) > 0 {
		for _, index := range n.random.Perm(len(names)) {
			if ctx.Err() != nil || duration > 0 && time.Now().After(deadline) {
				return ctx.Err()
			}
			time.Sleep(n.drawDuration(time.Second, 2*time.Second))
			if err := n.injectFault(definitions[slices.Index(ListFaultNames(), names[index])]); err != nil {
				return err
			}
		}
		if duration == 0 {
			break
		}
	}
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// RestartAllSites kills every node at once and starts it again, so that only stored state remains.
func (n *Nemesis) RestartAllSites() error {
	return n.injectFault(definition{"cluster-restart", history.FaultSiteDown, 1, (*Nemesis).listSiteNames, func(n *Nemesis, sites []string) error {
		return n.interruptProcesses(sim.KindNode, n.listNodes(sites), sim.ActionKill, 0)
	}})
}

func (n *Nemesis) injectFault(d definition) error {
	targets := d.chooseTargets(n)
	fmt.Fprintf(n.Progress, "%s Injecting %s into %v\n", history.FormatTime(time.Now().UnixNano()), d.name, targets)
	var err error
	for repetition := 0; repetition < d.repetitionCount && err == nil; repetition++ {
		if repetition > 0 {
			time.Sleep(n.drawDuration(100*time.Millisecond, time.Second))
		}
		fault := &history.Fault{Kind: d.kind, Name: d.name, Targets: targets, StartNs: history.GetTimeNs()}
		err = d.inject(n, targets)
		fault.EndNs = history.GetTimeNs()
		n.Recorder.RecordFault(fault)
	}
	if err == nil && (d.kind == history.FaultPartition || d.kind == history.FaultSiteDown) {
		time.Sleep(check.RecoveryLimit) // Otherwise this fault would excuse errors during the next.
	}
	if err == nil {
		err = n.WaitUntilReplicated()
	}
	if err != nil {
		return fmt.Errorf("fault %s of %v: %w", d.name, targets, err)
	}
	return nil
}

func (n *Nemesis) drawDuration(shortest, longest time.Duration) time.Duration {
	return shortest + time.Duration(n.random.Int64N(int64(longest-shortest)))
}

func (n *Nemesis) listSiteNames() (names []string) {
	for _, site := range n.sites {
		names = append(names, site.Name)
	}
	return names
}

func (n *Nemesis) listNodes(siteNames []string) (ids []string) {
	for _, site := range n.sites {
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
	for _, site := range n.sites {
		ids = append(ids, site.Nodes[n.random.IntN(len(site.Nodes))].ID)
	}
	return ids
}

func (n *Nemesis) chooseMounts() (ids []string) {
	for _, site := range n.sites {
		ids = append(ids, site.Mounts[1+n.random.IntN(len(site.Mounts)-1)].ID)
	}
	return ids
}

func (n *Nemesis) chooseSite() []string { return n.chooseLink()[:1] }

func (n *Nemesis) chooseLink() []string {
	order := n.random.Perm(len(n.sites))
	return []string{n.sites[order[0]].Name, n.sites[order[1]].Name}
}
