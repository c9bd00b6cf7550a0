package gateway

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
)

func TestOnlyUndeferredTrafficSelectsFrequentPolls(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	node := c.getRankedNode(1, 2, 2)
	isUsed := func() bool {
		l := node.getLinks()[2]
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.remainingUsedTicks > 0 || l.wasUsed.Load()
	}
	if node.SendDeferred(2, pb.Class_CLASS_CONTROL, transport.ServiceShard, nil, time.Millisecond); isUsed() {
		t.Error("a deferred message marked the link as used")
	}
	if c.expectRead(node, 2, 1); !isUsed() {
		t.Error("a call did not mark the link as used")
	}
	c.waitUntil("the link is idle", func() bool { return !isUsed() })
	egress := c.getRankedNode(1, 2, 0)
	c.waitUntil("the egress knows the node's connection", func() bool { return egress.GetPollConn(node.node) != nil })
	egress.gate.SetClosed(true)
	c.waitUntil("the idle node avoids the silent egress", func() bool { return node.GetLinkStatuses()[0].GatewayNode != egress.node })
}
