package gateway

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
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
