package nemesis

import (
	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// The sites of rackFaults have RackNodeCount nodes in RackCount racks. That is enough for split extent groups, and for a rebuild without a violation.
const (
	RackCount     = 4
	RackNodeCount = 2 * RackCount
)

// rackFaults are injected only on request, because they need larger sites.
var rackFaults = []definition{
	{"rack-kill", history.FaultTolerated, 1, (*Nemesis).chooseRacks, buildOutage(sim.KindNode, sim.ActionKill)},
	{"rack-pause", history.FaultTolerated, 1, (*Nemesis).chooseRacks, buildOutage(sim.KindNode, sim.ActionPause)},
	{"rack-isolate", history.FaultTolerated, 1, (*Nemesis).chooseRacks, buildOutage(sim.KindNode, sim.ActionIsolate)},
	{"rack-wipe", history.FaultTolerated, 1, (*Nemesis).chooseRacks, (*Nemesis).wipeNodes},
	{"rack-rollback", history.FaultTolerated, 1, (*Nemesis).chooseRacks, (*Nemesis).rollBackNodes},
	{"rack-replace", history.FaultTolerated, 1, (*Nemesis).chooseRacks, (*Nemesis).replaceNodes},
}

// ListRackFaultNames returns the names of the faults that need RackCount racks.
func ListRackFaultNames() []string { return listNames(rackFaults) }

// chooseRacks returns the nodes of one rack of each site.
func (n *Nemesis) chooseRacks() (ids []string) {
	for _, site := range n.Sites {
		rackSize := len(site.Nodes) / RackCount
		for _, node := range site.Nodes[n.random.IntN(RackCount)*rackSize:][:rackSize] {
			ids = append(ids, node.ID)
		}
	}
	return ids
}
