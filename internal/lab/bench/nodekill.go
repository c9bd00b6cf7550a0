package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

const (
	maxStall = 1500 * time.Millisecond
	// The large saves use extents, and the default ones inline content.
	largeSaveSize        = mebibyte
	largeSaveThreadCount = 4
)

// NodeKillReport is the output of "bench node-kill --json".
type NodeKillReport struct {
	Verdicts
	Rounds []NodeKillRound `json:"rounds"`
}

// NodeKillRound has the workloads during which one node was killed.
type NodeKillRound struct {
	Node      string             `json:"node"`
	Workloads []BackgroundResult `json:"workloads"`
}

// RunNodeKill kills each node of a site in turn, while its mounts read and save as fast as they can.
func (l Launcher) RunNodeKill(ctx context.Context, options ShotOptions) (*NodeKillReport, error) {
	if err := options.checkValues(2); err != nil {
		return nil, err
	}
	report := &NodeKillReport{Verdicts: Verdicts{Scenario: "node-kill"}}
	err := l.runWithClients(ctx, "", options.buildTopology(), func(c *clientCluster) error {
		run := shotRun{c.environment, options}
		if _, err := run.measurePhase(ctx, step{"generate", shotbench.Generate, options.getShot(), destinationSite, 1}); err != nil {
			return err
		}
		for {
			status, err := c.waitForStatus(ctx, "every node is up and leads a shard", hasBalancedNodes)
			if err != nil {
				return err
			}
			nodes := status.Sites[1].Nodes
			if len(report.Rounds) == len(nodes) {
				return nil
			}
			round, err := run.measureKill(ctx, nodes[len(report.Rounds)].Name)
			if err != nil {
				return err
			}
			report.Rounds = append(report.Rounds, round)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, round := range report.Rounds {
		var stallMillis float64
		for _, workload := range round.Workloads {
			stallMillis = max(stallMillis, workload.MaxMillis)
		}
		report.addTarget(fmt.Sprintf("no operation takes over %s when %s is killed", maxStall, round.Node),
			stallMillis <= float64(maxStall.Milliseconds()), "%.0f ms, and no error", stallMillis)
	}
	return report, nil
}

func hasBalancedNodes(status clusterStatus) bool { return hasBalancedSite(status, 1) }

func hasBalancedSite(status clusterStatus, siteIndex int) bool {
	for _, node := range status.Sites[siteIndex].Nodes {
		if node.LeaderCount == 0 {
			return false
		}
	}
	return status.UnderReplicatedShards == 0
}

// measureKill kills node after a third of the workloads' duration, and starts it after their end.
func (r shotRun) measureKill(ctx context.Context, node string) (NodeKillRound, error) {
	r.reportProgress("Killing %s under load", node)
	saves := step{"saves", shotbench.Save, r.getShot(), destinationSite, 1}
	largeSaves := r.getWorkload(saves)
	largeSaves.Size, largeSaves.ThreadCount = largeSaveSize, largeSaveThreadCount
	reads := r.getWorkload(step{"reads", shotbench.Hot, r.getShot(), destinationSite, 2})
	workloads := []shotbench.Options{r.getWorkload(saves), largeSaves, reads}

	round := NodeKillRound{Node: node, Workloads: []BackgroundResult{{Name: "saves"}, {Name: "large_saves"}, {Name: "reads"}}}
	var group errgroup.Group
	for index, workload := range workloads {
		group.Go(func() (err error) {
			round.Workloads[index].Site = destinationSite
			round.Workloads[index].Result, err = shotbench.Run(ctx, workload)
			return err
		})
	}
	group.Go(func() error {
		sleepUntil(ctx, time.Now().Add(r.Duration/3))
		return r.simulation.ControlProcess(sim.KindNode, node, sim.ActionKill)
	})
	if err := group.Wait(); err != nil {
		return round, fmt.Errorf("while %s was killed: %w", node, err)
	}
	return round, r.simulation.ControlProcess(sim.KindNode, node, sim.ActionStart)
}
