package nemesis

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	// An outage lasts from less than an election to more than a lease and a refusal.
	shortestOutage = 300 * time.Millisecond
	longestOutage  = 7 * time.Second
	// PartitionLength exceeds check.StallLimit, so a call that waits for the heal is a violation.
	PartitionLength = check.StallLimit + time.Second
	flapCount       = 4
)

// nodeFaults cost each site one node, so they may accompany any fault that stops no node.
var nodeFaults = []definition{
	{"node-kill", history.FaultTolerated, 1, (*Nemesis).chooseNodes, buildOutage(sim.KindNode, sim.ActionKill)},
	{"node-pause", history.FaultTolerated, 1, (*Nemesis).chooseNodes, buildOutage(sim.KindNode, sim.ActionPause)},
	{"node-isolate", history.FaultTolerated, 1, (*Nemesis).chooseNodes, buildOutage(sim.KindNode, sim.ActionIsolate)},
	{"node-wipe", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).wipeNodes},
	{"node-rollback", history.FaultTolerated, 1, (*Nemesis).chooseNodes, (*Nemesis).rollBackNodes},
}

var definitions = slices.Concat(nodeFaults, []definition{
	{"link-cut", history.FaultTolerated, 1, (*Nemesis).chooseLink, (*Nemesis).cutLink},
	{"link-flap", history.FaultTolerated, flapCount, (*Nemesis).chooseLink, (*Nemesis).cutLinkBriefly},
	{"partition", history.FaultPartition, 1, (*Nemesis).chooseSite, (*Nemesis).partitionSite},
	{"partition-one-way", history.FaultPartition, 1, (*Nemesis).chooseSite, (*Nemesis).partitionSiteOneWay},
	{"partition-flap", history.FaultPartition, flapCount, (*Nemesis).chooseSite, (*Nemesis).partitionSiteBriefly},
	{"site-restart", history.FaultSiteDown, 1, (*Nemesis).chooseSite, (*Nemesis).restartSite},
	{"mount-kill", history.FaultMountKill, 1, (*Nemesis).chooseMounts, buildOutage(sim.KindMount, sim.ActionKill)},
	{"mount-pause", history.FaultMountPause, 1, (*Nemesis).chooseMounts, buildOutage(sim.KindMount, sim.ActionPause)},
	{"mount-isolate", history.FaultMountIsolate, 1, (*Nemesis).chooseMounts, buildOutage(sim.KindMount, sim.ActionIsolate)},
})

// stopsNodes reports whether the fault leaves no room for a node fault at the same time.
func (d definition) stopsNodes() bool {
	return d.kind == history.FaultSiteDown || slices.ContainsFunc(slices.Concat(nodeFaults, maintenanceFaults, rackFaults, diskFaults), func(other definition) bool { return other.name == d.name })
}

// drawOutage favours long outages, which pass through the states of the short ones.
func (n *Nemesis) drawOutage() time.Duration {
	return max(n.drawDuration(shortestOutage, longestOutage), n.drawDuration(shortestOutage, longestOutage))
}

func buildOutage(kind sim.ProcessKind, action sim.Action) func(*Nemesis, []string) error {
	return func(n *Nemesis, ids []string) error { return n.interruptProcesses(kind, ids, action, n.drawOutage()) }
}

func (n *Nemesis) drawFlap() time.Duration {
	return n.drawDuration(100*time.Millisecond, 2500*time.Millisecond)
}

func (n *Nemesis) controlProcesses(kind sim.ProcessKind, ids []string, action sim.Action) error {
	var group errgroup.Group
	for _, id := range ids {
		group.Go(func() error { return n.Simulation.ControlProcess(kind, id, action) })
	}
	return group.Wait()
}

// interruptProcesses applies action, and undoes it after length.
func (n *Nemesis) interruptProcesses(kind sim.ProcessKind, ids []string, action sim.Action, length time.Duration) error {
	if err := n.controlProcesses(kind, ids, action); err != nil {
		return err
	}
	time.Sleep(length)
	switch action {
	case sim.ActionKill:
		return n.controlProcesses(kind, ids, sim.ActionStart)
	case sim.ActionPause:
		return n.controlProcesses(kind, ids, sim.ActionResume)
	default:
		return n.controlProcesses(kind, ids, sim.ActionReconnect)
	}
}

func (n *Nemesis) restartSite(sites []string) error {
	return n.interruptProcesses(sim.KindNode, n.listNodes(sites), sim.ActionKill, n.drawOutage())
}

// changeStoppedNodes kills the nodes, calls change, and starts them.
func (n *Nemesis) changeStoppedNodes(ids []string, change func() error) error {
	if err := n.controlProcesses(sim.KindNode, ids, sim.ActionKill); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	return n.controlProcesses(sim.KindNode, ids, sim.ActionStart)
}

// changeDirectories calls change with each of directories while the nodes are down.
func (n *Nemesis) changeDirectories(ids, directories []string, change func(directory string) error) error {
	return n.changeStoppedNodes(ids, func() (err error) {
		for _, directory := range directories {
			err = errors.Join(err, change(directory))
		}
		return err
	})
}

func (n *Nemesis) wipeNodes(ids []string) error {
	return n.wipeDirectories(ids, n.listAllDirectories(ids))
}

func (n *Nemesis) wipeDirectories(ids, directories []string) error {
	return n.changeDirectories(ids, directories, os.RemoveAll)
}

func (n *Nemesis) rollBackNodes(ids []string) error {
	return n.rollBackDirectories(ids, n.listAllDirectories(ids))
}

// rollBackDirectories restarts the nodes from copies of directories that are a few seconds old.
func (n *Nemesis) rollBackDirectories(ids, directories []string) error {
	const suffix = ".backup"
	err := n.changeDirectories(ids, directories, func(directory string) error { return os.CopyFS(directory+suffix, os.DirFS(directory)) })
	if err != nil {
		return err
	}
	time.Sleep(n.drawDuration(2*time.Second, 5*time.Second))
	return n.changeDirectories(ids, directories, func(directory string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(directory+suffix, directory))
	})
}

// cutLinks cuts each link, from its first site to its second if isOneWay is set, for length.
func (n *Nemesis) cutLinks(links [][]string, isOneWay bool, length time.Duration) error {
	if err := n.changeLinks(links, isOneWay, true); err != nil {
		return err
	}
	time.Sleep(length)
	return n.changeLinks(links, isOneWay, false)
}

func (n *Nemesis) changeLinks(links [][]string, isOneWay, isDown bool) error {
	for _, link := range links {
		change := sim.LinkChange{LinkTopology: sim.LinkTopology{A: link[0], B: link[1]}, IsDown: &isDown, IsOneWay: isOneWay}
		if err := n.Simulation.ChangeLink(change); err != nil {
			return err
		}
	}
	return nil
}

func (n *Nemesis) cutLink(link []string) error {
	return n.cutLinks([][]string{link}, n.random.IntN(2) == 0, n.drawOutage())
}

func (n *Nemesis) cutLinkBriefly(link []string) error {
	return n.cutLinks([][]string{link}, n.random.IntN(2) == 0, n.drawFlap())
}

func (n *Nemesis) listLinks(site string) (links [][]string) {
	for _, other := range n.listSiteNames() {
		if other != site {
			links = append(links, []string{site, other})
		}
	}
	return links
}

func (n *Nemesis) partitionSite(sites []string) error {
	return n.cutLinks(n.listLinks(sites[0]), false, PartitionLength)
}

func (n *Nemesis) partitionSiteBriefly(sites []string) error {
	return n.cutLinks(n.listLinks(sites[0]), false, n.drawFlap())
}

// partitionSiteOneWay drops either all that the site sends or all that it receives.
func (n *Nemesis) partitionSiteOneWay(sites []string) error {
	links := n.listLinks(sites[0])
	if n.random.IntN(2) == 0 {
		for _, link := range links {
			slices.Reverse(link)
		}
	}
	return n.cutLinks(links, true, PartitionLength)
}

// ControlNodes applies action to at most one node of each site, and records it. Nothing undoes it.
func (n *Nemesis) ControlNodes(ids []string, action sim.Action) error {
	return n.recordFault(history.FaultTolerated, "node-"+string(action), ids, func() error { return n.controlProcesses(sim.KindNode, ids, action) })
}

// PartitionAndHeal cuts site off. It records the heal too, so that a verdict has the slowest call of each.
func (n *Nemesis) PartitionAndHeal(site string) error {
	targets := []string{site}
	err := n.recordFault(history.FaultPartition, "partition", targets, func() error { return n.partitionSite(targets) })
	return n.recordFault(history.FaultTolerated, "heal", targets, func() error { return err })
}
