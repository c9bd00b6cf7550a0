package multiraft

import (
	"testing"
	"time"
)

// placeGroups places all groups on the nodes 1 to lastNode.
func (site *testSite) placeGroups(lastNode uint32) {
	for _, node := range site.nodes {
		for _, group := range site.groups {
			site.running[node].Load().host.SetPlacement(group.Number, []uint32{1, 2, 3, 4, 5}[:lastNode])
		}
	}
}

func TestStalledReceiverDoesNotBlockOtherSnapshots(t *testing.T) {
	t.Parallel()
	site := startSite(t, 5, 3*maxReceivedSnapshotCount)
	site.commitRows(0, 1, 100)
	site.stalledNode.Store(4)
	site.placeGroups(4)
	time.Sleep(time.Second)
	startTime := time.Now()
	site.placeGroups(5)
	site.waitForVoter(5)
	if duration := time.Since(startTime); duration > snapshotIdleTimeout-2*time.Second {
		t.Errorf("node 5 got its snapshots after %v, expected no wait for the offers to node 4", duration)
	}
	site.stalledNode.Store(0) // The offers in flight stay unanswered.
	site.waitForVoter(4)
}

func TestFullNodeRefusesSnapshot(t *testing.T) {
	t.Parallel()
	site := startSite(t, 4, 1)
	site.commitRows(0, 1, 100)
	site.fullNode.Store(4)
	site.placeGroups(4)
	host := site.running[4].Load().host
	waitUntil(t, "node 4 has refused the snapshot", func() bool {
		_, isRefused := host.spaceRetryTimes.Load(uint32(0))
		return isRefused
	})
	if groups := host.GetStatus().Groups; len(groups) != 0 {
		t.Errorf("node 4 has the replicas %v, expected none", groups)
	}
	site.fullNode.Store(0)
	site.waitForRows(4, 1)
}
