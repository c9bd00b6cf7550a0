package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// failoverLayout has enough directories that each node leads the shard of some.
var failoverLayout = treeLayout{[]int{48}, 48, 4 * kibibyte, 4 * kibibyte}

// runFailover kills a node of the owner's site, and measures one save in each directory. Its counts omit that node.
func (t *trial) runFailover() error {
	files, err := t.writeTree(t.root, failoverLayout)
	if err != nil {
		return err
	}
	nodes := t.status.Sites[0].Nodes
	node := nodes[t.Seed%uint64(len(nodes))].ID
	if err := t.simulation.ControlProcess(sim.KindNode, node, sim.ActionKill); err != nil {
		return err
	}
	if t.status, err = t.simulation.GetStatus(); err != nil {
		return err
	}
	err = t.measure("saves", func() error {
		return t.runCalls(len(files), files, func(file shotbench.File) error {
			return t.saveFile(t.owner[0], file.GetPath(t.root), file.BuildContent())
		})
	})
	return errors.Join(err, t.verifyTree(t.owner[1], t.root, files), t.restartNode(node))
}

// restartNode returns when the node has caught up and leads shards again, so that the next trial finds a whole site.
func (t *trial) restartNode(node string) error {
	if err := t.simulation.ControlProcess(sim.KindNode, node, sim.ActionStart); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, statusTimeout)
	defer cancel()
	for sleepUntil(ctx, time.Now().Add(4*statusPollInterval)) {
		status, err := operator.RunJSON[admin.Status](ctx, t.Program, "status", t.status.Sites[0].Mounts[0].Path)
		if err != nil || status.UnderReplicatedShards > 0 {
			continue
		}
		if !slices.ContainsFunc(status.Sites[0].Nodes, func(node admin.NodeStatus) bool { return node.LeaderCount == 0 }) {
			return nil
		}
	}
	return fmt.Errorf("waited %s until %s leads a shard: %w", statusTimeout, node, ctx.Err())
}
