package protosim

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// nextFormat is known to the nodes that a run has upgraded.
const nextFormat = format.Latest + 1

// formatModel checks the invariant of package format. It takes each fragment that a command changes after its shard
// has logged nextFormat as written in that format, wherever the fragment goes afterwards.
type formatModel struct {
	// firstVersions has, for each such fragment, its version after the first such command.
	firstVersions map[uint64]uint64
	// lastNode is the last that has begun to apply a command or to lead. A format.UnknownError stops it.
	lastNode *node
}

// checkCommandFormat follows the command that has changed ids.
func (group *group) checkCommandFormat(ids []uint64) {
	sim := group.site.sim
	for _, id := range ids {
		_, isWritten := sim.formats.firstVersions[id]
		if !group.view.IsFormatActive(nextFormat) {
			if isWritten {
				sim.reportViolation("format lost: shard %d of site %d has changed fragment %x without logging its format", group.shard, group.site.number, id)
			}
		} else if inode := group.view.GetHeader(id); inode != nil && !isWritten {
			sim.formats.firstVersions[id] = inode.Version
		}
	}
}

// checkMessageFormat takes a message of a leader.
func (sim *simulation) checkMessageFormat(message *pb.Message) {
	for _, grant := range message.GetReply().GetGrants() {
		firstVersion, isWritten := sim.formats.firstVersions[grant.Inode.GetId()]
		if isWritten && grant.Inode.Version > firstVersion && format.Decode(message.Format) < nextFormat {
			sim.reportViolation("format lost: a message has fragment %x without its format", grant.Inode.Id)
		}
	}
}

// checkProgram follows each use of a replica whose rows have version.
func (node *node) checkProgram(version format.Version) {
	if version > node.formats.GetLatest() {
		node.site.sim.reportViolation("old program: node %d of site %d has used rows of format %d", node.machine.Node, node.site.number, version)
	}
}

// restartAs has no gateway failure, since a node that is told to stop hands its links over.
func (node *node) restartAs(latest format.Version) {
	node.site.sim.writeTrace("restart node %d of site %d with format %d", node.machine.Node, node.site.number, latest)
	node.crashProcess()
	node.latestFormat = latest
	node.startProcess()
}

// runWithOldPrograms is runFor that upgrades each node that stops at an unknown format.
func (sim *simulation) runWithOldPrograms(duration time.Duration) {
	for end := sim.loop.GetElapsedTime() + duration; sim.loop.GetElapsedTime() < end; {
		func() {
			defer func() {
				value := recover()
				if err, _ := value.(error); errors.As(err, new(format.UnknownError)) {
					sim.counts["stopped node"]++
					sim.formats.lastNode.restartAs(nextFormat)
				} else if value != nil {
					panic(value)
				}
			}()
			sim.runFor(end - sim.loop.GetElapsedTime())
		}()
	}
}

func (sim *simulation) listNodes() (nodes []*node) {
	for _, site := range sim.sites {
		nodes = append(nodes, site.nodes...)
	}
	return nodes
}

// runUpgrade first moves nodes between the two programs, which no call may notice. It then activates nextFormat at one node, although
// others run the old program, as they can after a return with an old disk.
func runUpgrade(sim *simulation, load *workload) {
	nodes := sim.listNodes()
	sim.forbidsErrors = true
	for range 4 {
		drawElement(sim, nodes).restartAs(drawElement(sim, []format.Version{format.Latest, nextFormat, nextFormat}))
		sim.runFor(2 * time.Second)
	}
	sim.forbidsErrors = false
	for index, node := range nodes {
		if index == 0 || sim.drawChance(0.6) {
			node.restartAs(nextFormat)
		}
	}
	for range 8 {
		sim.runWithOldPrograms(sim.drawDuration(2 * time.Second))
		if err := nodes[0].formats.RecordActive(nextFormat); err != nil {
			panic(err)
		}
		if sim.drawChance(0.3) {
			drawElement(sim, nodes[1:]).restartAs(drawElement(sim, []format.Version{format.Latest, nextFormat}))
			continue
		}
		undo := drawElement(sim, []fault{cutSite, cutOneLink, crashRandomNode, transferLeadership})(drawElement(sim, sim.sites))
		sim.runWithOldPrograms(sim.drawDuration(2 * time.Second))
		undo()
	}
	load.isStopped = true
	for _, node := range nodes {
		if node.latestFormat != nextFormat {
			node.restartAs(nextFormat)
		}
	}
	sim.runFor(5 * time.Second)
}

func TestRandomUpgrades(t *testing.T) {
	var stoppedCount, writtenCount atomic.Int64
	runInParallel(t, max(*seedCount/8, 8), func(index uint64) error {
		sim, err := runProfile(*firstSeed+index, profile{"upgrade", true, runUpgrade})
		if err != nil {
			return fmt.Errorf("-seed %d: %w", *firstSeed+index, err)
		}
		stoppedCount.Add(int64(sim.counts["stopped node"]))
		writtenCount.Add(int64(len(sim.formats.firstVersions)))
		return nil
	})
	t.Logf("%d old programs have stopped, and %d fragments have had the next format", stoppedCount.Load(), writtenCount.Load())
	if stoppedCount.Load() == 0 || writtenCount.Load() == 0 {
		t.Error("expected both counts to be above 0")
	}
}
