package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

func TestRestartedNodeContinuesTheSilenceOfItsSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 3, testShape)
	c.setSiteIsolated(2, true)
	node := c.nodes[11]
	c.waitUntil("the cut is detected", func() bool { return node.GetSilence(2) >= fragment.CutTimeout })
	restartTime := time.Now()
	node.getLinks()[2].restartRefusalTimeout(node.getTime())
	c.waitUntil("the cut is detected again", func() bool { return node.GetSilence(2) >= fragment.CutTimeout })
	if silence, uptime := node.GetSilence(2), time.Since(restartTime); silence < uptime+time.Second {
		t.Errorf("the silence is %v at %v after the restart, expected it to include the time before", silence, uptime)
	}
}

// A node of the relaying site that has just restarted reports that it has never reached the destination.
func TestSilenceCountsFromTheLastRelayedRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{endpoint: new(transport.Endpoint), site: 1, startTime: time.Now()}
		cutLink, relayLink := newLink(g, 2), newLink(g, 3)
		relayEgress := &egress{gateway: g}
		relayLink.egresses.members = []*egress{relayEgress}
		g.names.Store(new(cluster.Config))
		g.links.Store(&map[uint32]*link{2: cutLink, 3: relayLink})

		time.Sleep(time.Minute)
		relayLink.noteRoundTrip(g.getTime())
		relayEgress.onward = []contact{{site: 2, isUp: true, time: g.getTime()}}
		if err := cutLink.recordOutage(); err != nil {
			t.Fatalf("a tick with a working relay returned %v", err)
		}

		relayEgress.onward = []contact{{site: 2, time: g.getTime() + noContactTime}}
		for _, expected := range []time.Duration{0, fragment.CutTimeout} {
			time.Sleep(expected)
			silence, err := g.GetSilence(2), cutLink.checkReachability()
			if silence != expected || (err != nil) != (expected == fragment.CutTimeout) {
				t.Errorf("%s after the last relayed round trip, the silence is %s and the error %v", expected, silence, err)
			}
		}
	})
}
