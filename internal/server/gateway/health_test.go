package gateway

import (
	"sync/atomic"
	"testing"
)

func TestDegradedNodesCarryNoTrafficWhileAnotherCan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	var isFaultActive atomic.Bool
	for _, node := range c.nodes {
		degraded := c.getRankedNode(node.site, 3-node.site, 0).node
		node.SetHealthSource(func(number uint32) bool { return number == degraded && isFaultActive.Load() })
	}
	isFaultActive.Store(true)
	c.waitUntil("all nodes use the standbys of both sites", func() bool {
		for _, node := range c.nodes {
			otherSite := 3 - node.site
			standby := c.getRankedNode(node.site, otherSite, 1)
			s := standby.getLinks()[otherSite].getSession()
			if node.GetLinkStatuses()[0].GatewayNode != standby.node || s == nil || s.remote.node != c.getRankedNode(otherSite, node.site, 1).node {
				return false
			}
		}
		return true
	})
	c.expectRead(c.getRankedNode(1, 2, 0), 2, 1<<20)
	isFaultActive.Store(false)
	c.waitUntilConnected()

	isFaultActive.Store(true)
	for rank := 1; rank <= 2; rank++ {
		c.getRankedNode(1, 2, rank).killNode()
		c.getRankedNode(2, 1, rank).killNode()
	}
	c.expectRead(c.getRankedNode(1, 2, 0), 2, 1<<20)
}
