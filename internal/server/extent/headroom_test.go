package extent

import (
	"sync/atomic"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const learnerCapacityBytes = 200 << 20

// setAvailablePercent occupies the rest of the capacity of service, as writes in progress do.
func setAvailablePercent(service *Service, percent int64) {
	service.space.pendingBytes.Store(learnerCapacityBytes / 100 * (100 - percent))
}

func TestLearnerLeavesTheLastSpaceToSaves(t *testing.T) {
	t.Parallel()
	site := startCluster(t, 1, func(config *ServiceConfig) { config.CapacityBytes = learnerCapacityBytes }).sites[1]
	extent, service := site.putExtent(100), site.getService(4)
	site.setReplicas(&pb.ExtentReplicaSet{Version: 1, Voters: []uint32{1, 2, 3}, Learners: []uint32{4}})
	setAvailablePercent(service, 1)
	service.nextSpaceSweep.Store(1 << 62)
	requireError(t, service.copyGroup(t.Context(), service.getGroup(extent.claim.Extent)), extentrpc.ErrNoSpace)
	site.storeOnNodes(site.newExtent(100), 4)
	setAvailablePercent(service, 3)
	requireError(t, service.copyGroup(t.Context(), service.getGroup(extent.claim.Extent)), nil)
}

func TestCancelledRepairFreesItsSpaceOnlyIfSavesNeedIt(t *testing.T) {
	t.Parallel()
	var inactiveCount atomic.Uint32
	site := startCluster(t, 1, func(config *ServiceConfig) {
		config.CapacityBytes, config.Rebuild.IsNodeInactive = learnerCapacityBytes, func(node uint32) bool { return node <= inactiveCount.Load() }
	}).sites[1]
	third, second, service := site.newExtent(100), site.newExtent(100), site.getService(4)
	site.storeOnNodes(third, 2, 3, 4)
	site.storeOnNodes(second, 3, 4)
	site.nodes[1].stopService()
	requireKept := func(description string, availablePercent int64, expected bool) {
		t.Helper()
		setAvailablePercent(service, availablePercent)
		requireError(t, service.dropLeftGroups(t.Context()), nil)
		requireEqual(t, "has the third replica "+description, site.nodes[4].hasReplicas(third), expected)
		requireEqual(t, "has the second replica "+description, site.nodes[4].hasReplicas(second), true)
	}
	requireKept("while the silent voter is active", 5, true)

	inactiveCount.Store(2)
	site.nodes[2].stopService()
	requireKept("with space and two dead voters", 50, true)
	requireKept("without space and with two dead voters", 5, true)

	inactiveCount.Store(1)
	site.nodes[2].startService()
	setAvailablePercent(service, 50)
	requireError(t, service.sweepReplicas(t.Context()), nil)
	requireKept("with space and one dead voter", 50, true)
	requireKept("without space and with one dead voter", 5, false)
}
