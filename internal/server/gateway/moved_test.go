package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestCallsReachASiteThatOnlyDials(t *testing.T) {
	c := startCluster(t, 2, 1, wan.Shape{})
	caller := c.nodes[11]
	outdated := *caller.config
	outdated.Sites = append(outdated.Sites[:1:1], caller.config.Sites[1])
	outdated.Sites[1].Nodes = append(outdated.Sites[1].Nodes[:0:0], caller.config.Sites[1].Nodes[0])
	outdated.Sites[1].Nodes[0].Address = caller.config.Sites[0].Nodes[0].Address // Its certificate is not that of node 21.
	caller.SetCluster(&outdated)
	time.Sleep(5 * tickInterval)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	c.requireNoError(caller.readRange(ctx, 2, NewPriority(pb.Class_CLASS_DEMAND), 0, 1<<20))
}

func TestSessionThatASuspendedNodeHasDialledIsNotUsed(t *testing.T) {
	c := startCluster(t, 2, 1, wan.Shape{})
	c.nodes[11].SetSuspended(true)
	c.waitUntil("site 2 uses the session that it has dialled", func() bool {
		s := c.nodes[21].getLinks()[1].getSession()
		return s != nil && s.isDialler()
	})
}

func TestSuspendedNodeIsNotTheIngress(t *testing.T) {
	c := startCluster(t, 2, 2, wan.Shape{})
	c.getRankedNode(1, 2, 0).SetSuspended(true)
	c.waitUntil("site 2 sends to the other node", func() bool {
		s := c.getRankedNode(2, 1, 0).getLinks()[1].getSession()
		return s != nil && s.remote.node == c.getRankedNode(1, 2, 1).node
	})
}
