package sitemap

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRebuildOfARackStopsAtTheHeadroom(t *testing.T) {
	for usedPercent, expectedCount := range map[uint64]int{55: 0, 70: 8, 85: 16} {
		model := newFilledModel(t, buildRackMap(6, 3, 16), usedPercent)
		model.setSilence(5, testReplacementTimeout)
		model.setSilence(6, testReplacementTimeout)
		model.runToEnd()
		reports := map[uint32]NodeReport{}
		for node, report := range model.reports {
			report.Capacity = model.getCapacity(node)
			if reports[node] = report; IsBelowPercent(report.Capacity, CopyHeadroomPercent) {
				t.Errorf("from %d%%, the rebuild has left node %d with %v", usedPercent, node, report.Capacity)
			}
		}
		remainingCount, blockedCount := int(CountInactiveExtentVoters(model.siteMap)), len(ListBlockedRepairs(model.siteMap, reports))
		if remainingCount != expectedCount || blockedCount != expectedCount {
			t.Errorf("from %d%%, %d replicas remain and %d lack space, expected %d", usedPercent, remainingCount, blockedCount, expectedCount)
		}
		model.setSilence(5, 0)
		model.setSilence(6, 0)
		if model.runToEnd(); model.countViolations() > 0 {
			t.Errorf("from %d%%, %d rack violations remain after the rack has returned", usedPercent, model.countViolations())
		}
	}
}

func TestRepairUsesAnotherRackOnceItsOwnHasOnlyTheHeadroom(t *testing.T) {
	model := newFilledModel(t, buildRackMap(6, 3, 64), 62)
	model.setSilence(3, testReplacementTimeout)
	model.runToEnd()
	if remainingCount := CountInactiveExtentVoters(model.siteMap); remainingCount > 0 || IsBelowPercent(model.getCapacity(4), CopyHeadroomPercent) {
		t.Errorf("%d replicas remain, and node 4 has %v", remainingCount, model.getCapacity(4))
	}
}

func TestHeadroomDependsOnTheLiveVoters(t *testing.T) {
	const groupPercent = 20
	for _, test := range []struct {
		deadCount                   uint32
		startPercent, cancelPercent uint64
	}{{1, groupPercent + 10, 5}, {2, groupPercent + 4, 2}} {
		siteMap := BuildInitial(buildConfig(4, 1), 1)
		requireLearner := func(availablePercent uint64, expected uint32) {
			t.Helper()
			reports := map[uint32]NodeReport{4: {Capacity: &pb.Capacity{TotalBytes: 100, AvailableBytes: availablePercent}}}
			for node := uint32(1); node <= ReplicaCount; node++ {
				reports[node] = NodeReport{Capacity: &pb.Capacity{TotalBytes: 100, AvailableBytes: 100 - groupPercent}}
				if node <= test.deadCount {
					reports[node] = NodeReport{SilentFor: testReplacementTimeout}
				}
			}
			if next := Plan(siteMap, reports, testReplacementTimeout); next != nil {
				siteMap = next
			}
			if actual := siteMap.ExtentSets[0].Learner; actual != expected {
				t.Errorf("with %d dead voters and %d%% available the learner is %d, expected %d", test.deadCount, availablePercent, actual, expected)
			}
		}
		requireLearner(test.startPercent-1, 0)
		requireLearner(test.startPercent, 4)
		requireLearner(test.cancelPercent, 4)
		requireLearner(test.cancelPercent-1, 0)
	}
}

func TestLastReplicaDisplacesACopyThatNoLongerFits(t *testing.T) {
	siteMap := BuildInitial(buildConfig(5, 2), 1)
	siteMap.ExtentSets = []*pb.ReplicaSet{{Voters: []uint32{1, 3, 4}, Learner: 5, ReplacedVoter: 1, LearnerVersion: 1}, {Voters: []uint32{1, 2, 3}}}
	siteMap.Version = 1
	// A group has 30 bytes, so only node 5 has space, and for only one.
	dead := NodeReport{SilentFor: testReplacementTimeout}
	buildReport := func(usedBytes uint64) NodeReport {
		return NodeReport{Capacity: &pb.Capacity{TotalBytes: 100, AvailableBytes: 100 - usedBytes}}
	}
	reports := map[uint32]NodeReport{1: dead, 2: dead, 3: buildReport(60), 4: {IsFull: true}, 5: buildReport(50)}
	if sets := Plan(siteMap, reports, testReplacementTimeout).ExtentSets; sets[0].Learner != 0 || sets[1].Learner != 5 {
		t.Errorf("the extent sets are %v, expected a learner only in the second", sets)
	}
}
