package sitemap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// TestPlacementSurvivesChangesAndFailures has the model check each step: every voter has all data of its group, and only a repair adds a rack violation.
func TestPlacementSurvivesChangesAndFailures(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		nodeCount, rackCount := rapid.IntRange(3, 9).Draw(t, "nodeCount"), rapid.IntRange(1, 4).Draw(t, "rackCount")
		model := newSiteModel(t, buildRackMap(nodeCount, rapid.IntRange(0, rackCount).Draw(t, "initialRackCount"), 1<<rapid.IntRange(0, 4).Draw(t, "shardBits")))
		drawNode := func() uint32 { return rapid.Uint32Range(1, uint32(len(model.siteMap.Nodes))).Draw(t, "node") }
		drawRack := func() string { return fmt.Sprint("rack-", rapid.IntRange(0, rackCount-1).Draw(t, "rack")) }
		drawSilence := func() time.Duration {
			return rapid.SampledFrom([]time.Duration{0, putBlockingTimeout, LivenessTimeout, testReplacementTimeout}).Draw(t, "silence")
		}
		for range rapid.IntRange(1, 8).Draw(t, "changeCount") {
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				model.applyChange(&pb.MembershipChange{LabelledNode: drawNode(), Rack: drawRack()})
			case 1:
				model.applyChange(&pb.MembershipChange{AddedNodes: []*pb.AddedNode{{Site: 1, Number: uint32(len(model.siteMap.Nodes) + 1), Rack: drawRack()}}})
			case 2:
				model.setCapacity(drawNode(), rapid.Uint64Range(100, 1000).Draw(t, "capacity"))
			case 3:
				model.setSilence(drawNode(), drawSilence())
			case 4:
				rack, silence := drawRack(), drawSilence()
				for _, node := range model.siteMap.Nodes {
					if node.Rack == rack {
						model.setSilence(node.Number, silence)
					}
				}
			}
			for range rapid.IntRange(1, 3).Draw(t, "stepCount") {
				model.runStep(func() bool { return rapid.Bool().Draw(t, "isFast") })
			}
		}
		for _, node := range model.siteMap.Nodes {
			model.setSilence(node.Number, 0)
		}
		if model.runToEnd(); model.countViolations() > 0 {
			t.Fatalf("%d sets have two replicas in one rack: %v", model.countViolations(), model.siteMap)
		}
	})
}

// TestCopiesLeaveSpaceForSaves changes and damages a partly filled site. The model's nodes copy whatever they are assigned.
func TestCopiesLeaveSpaceForSaves(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(4, 9).Draw(t, "nodeCount")
		model := newFilledModel(t, buildRackMap(nodeCount, rapid.IntRange(0, 4).Draw(t, "rackCount"), 16), rapid.Uint64Range(40, 95).Draw(t, "usedPercent"))
		runCheckedStep := func(isFast func() bool) bool {
			previousCounts := maps.Clone(model.receivedCounts)
			hasChanged := model.runStep(isFast)
			for node, count := range model.receivedCounts {
				if capacity := model.getCapacity(node); count > previousCounts[node] && IsBelowPercent(capacity, MinCopyHeadroomPercent) {
					t.Fatalf("a copy has left node %d with %v in %v", node, capacity, model.siteMap)
				}
			}
			return hasChanged
		}
		for range rapid.IntRange(1, 3).Draw(t, "changeCount") {
			chosen := FindNode(model.siteMap, rapid.Uint32Range(1, uint32(nodeCount)).Draw(t, "node"))
			switch rapid.IntRange(0, 3).Draw(t, "change") {
			case 0:
				model.applyChange(&pb.MembershipChange{LabelledNode: chosen.Number, Rack: fmt.Sprint("rack-", rapid.IntRange(0, 2).Draw(t, "rack"))})
			case 1:
				drained, _ := ApplyChange(model.siteMap, &pb.MembershipChange{DrainedNode: chosen.Number})
				model.siteMap = cmp.Or(drained, model.siteMap) // The last three active nodes refuse it.
			case 2:
				model.setSilence(chosen.Number, testReplacementTimeout)
			case 3:
				for _, node := range model.siteMap.Nodes {
					if node == chosen || isInSameRack(node, chosen) {
						model.setSilence(node.Number, testReplacementTimeout)
					}
				}
			}
			for range rapid.IntRange(1, 4).Draw(t, "stepCount") {
				runCheckedStep(func() bool { return rapid.Bool().Draw(t, "isFast") })
			}
		}
		for stepCount := 0; runCheckedStep(func() bool { return true }); stepCount++ {
			if stepCount > 2000 {
				t.Fatalf("the plan does not converge: %v", model.siteMap)
			}
		}
	})
}

func TestInitialMapHasNoRackViolationAndNeedsFewMoves(t *testing.T) {
	t.Parallel()
	for _, size := range [][2]int{{3, 3}, {4, 2}, {6, 0}, {6, 3}, {7, 3}, {10, 0}, {12, 4}, {40, 0}, {40, 3}, {40, 4}} {
		model := newSiteModel(t, buildRackMap(size[0], size[1], 16))
		violationCount := model.countViolations()
		model.runToEnd()
		if violationCount > 0 || model.copiedUnitCount > ReplicaCount*modelUnitCount/50 {
			t.Errorf("%d nodes in %d racks start with %d violations, and copy %d of %d units", size[0], size[1], violationCount, model.copiedUnitCount, ReplicaCount*modelUnitCount)
		}
	}
}

// A process that derives another initial map than the founders would form other Raft groups.
func TestInitialMapsNeverChange(t *testing.T) {
	for expected, siteMap := range map[uint64]*pb.SiteMap{
		0xef85f4b6cdd7beab: BuildInitial(buildConfig(12, 256), 1), 0x8808b1fcaa2c8291: buildRackMap(12, 0, 16), 0x3af0e00e2e0d4fe6: buildRackMap(40, 3, 256),
	} {
		var voters [][]uint32
		for _, set := range slices.Concat(siteMap.Shards, siteMap.ExtentSets, []*pb.ReplicaSet{siteMap.MapGroup}) {
			voters = append(voters, set.Voters)
		}
		if actual := xxh3.HashString(fmt.Sprint(voters)); actual != expected {
			t.Errorf("the initial map of %d nodes has the hash %#x, expected %#x", len(siteMap.Nodes), actual, expected)
		}
	}
}

func TestNodesAreFilledInProportionToTheirCapacity(t *testing.T) {
	t.Parallel()
	for _, capacities := range [][]uint64{{200, 200, 200, 800, 800, 800}, {300, 500, 700, 700}, {100, 100, 100, 100, 100, 100, 100, 100, 400, 400, 400, 400}} {
		model := newSiteModel(t, buildRackMap(len(capacities), 0, 16))
		for index, capacity := range capacities {
			model.setCapacity(uint32(index+1), capacity)
		}
		if model.runToEnd(); model.getUsableFraction() < 0.93 {
			t.Errorf("with the capacities %v, the first node is full at %.2f of their sum", capacities, model.getUsableFraction())
		}
		added := uint32(len(capacities) + 1)
		model.applyChange(&pb.MembershipChange{AddedNodes: []*pb.AddedNode{{Site: 1, Number: added}}})
		model.setCapacity(added, 400)
		if model.runToEnd(); model.getUsableFraction() < 0.93 {
			t.Errorf("with the capacities %v and 400, the first node is full at %.2f of their sum", capacities, model.getUsableFraction())
		}
	}
}

func TestCommonChangeOfCapacitiesMovesNothing(t *testing.T) {
	model := newSiteModel(t, buildRackMap(6, 0, 16))
	for step, baseBytes := range []uint64{1000_000, 500_000} {
		for node := range uint32(6) {
			model.setCapacity(node+1, baseBytes+uint64(node)*baseBytes/200)
		}
		if stepCount := model.runToEnd(); step > 0 && stepCount > 0 || model.copiedUnitCount > 0 {
			t.Errorf("capacities near %d take %d map versions and %d copies, expected none", baseBytes, stepCount, model.copiedUnitCount)
		}
	}
}

func TestRebuildUsesAllNodesAlsoAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	for name, siteMap := range map[string]*pb.SiteMap{"ring": BuildInitial(buildConfig(40, 256), 1), "four racks": buildRackMap(40, 4, 256)} {
		model := newSiteModel(t, siteMap)
		model.runToEnd()
		for _, node := range []uint32{1, 17, 40} {
			if result := model.measureRebuild(node); result.maxSentRatio > 2 || result.maxReceivedRatio > 2 || result.sourceCount < 30 || result.destinationCount < 35 {
				t.Errorf("%s: the rebuild of node %d is %+v, expected at most twice the mean on any node", name, node, result)
			}
		}
	}
}

func TestLeastRedundantSetsAreRepairedFirst(t *testing.T) {
	dead := NodeReport{SilentFor: testReplacementTimeout}
	siteMap := Plan(BuildInitial(buildConfig(5, 256), 1), map[uint32]NodeReport{1: dead}, testReplacementTimeout)
	// All learner slots are taken when the second node fails.
	siteMap = Plan(siteMap, map[uint32]NodeReport{1: dead, 2: dead}, testReplacementTimeout)
	assignedCount := 0
	for _, set := range siteMap.ExtentSets {
		if set.LearnerVersion == siteMap.Version && slices.Contains(set.Voters, 1) && slices.Contains(set.Voters, 2) {
			assignedCount++
		} else if set.LearnerVersion == siteMap.Version {
			t.Errorf("the set %v has a new learner, although it has two replicas", set)
		}
	}
	if assignedCount == 0 {
		t.Error("no set with one replica has a new learner")
	}
}

func TestOutdatedClusterFileDoesNotUndoALabel(t *testing.T) {
	model := newSiteModel(t, buildRackMap(3, 3, 1))
	model.applyChange(&pb.MembershipChange{LabelledNode: 1, Rack: "labelled"})
	for _, step := range [][2]string{{"rack-0", "labelled"}, {"", "labelled"}, {"edited", "edited"}} {
		model.reports[1] = NodeReport{Rack: step[0]}
		if model.runToEnd(); model.siteMap.Nodes[0].Rack != step[1] {
			t.Errorf("after the report %q the rack is %q, expected %q", step[0], model.siteMap.Nodes[0].Rack, step[1])
		}
	}
}

// BenchmarkIdlePlan measures what the leader of the map group spends five times per second.
func BenchmarkIdlePlan(b *testing.B) {
	for _, rackCount := range []int{0, 3} {
		model := newSiteModel(b, buildRackMap(40, rackCount, 256))
		model.runToEnd()
		b.Run(fmt.Sprint(rackCount, " racks"), func(b *testing.B) {
			for b.Loop() {
				Plan(model.siteMap, nil, testReplacementTimeout)
			}
		})
	}
}

func TestSiteCapacityOmitsWhatUnequalRacksCannotUse(t *testing.T) {
	nodeBytes := map[uint32]uint64{1: 100, 2: 200, 3: 300, 4: 300, 5: 1200, 6: 1200}
	for rackCount, expected := range map[int]uint64{0: 1100, 2: 1100, 3: 300, 6: 900} {
		if actual := ComputeDataBytes(buildRackMap(6, rackCount, 1), nodeBytes); actual != expected {
			t.Errorf("with %d racks the site holds %d bytes, expected %d", rackCount, actual, expected)
		}
	}
}

func TestRackThatHasNotReportedDoesNotLimitTheCapacity(t *testing.T) {
	siteMap, nodeBytes := buildRackMap(6, 3, 1), map[uint32]uint64{}
	for _, node := range siteMap.Nodes {
		if node.Rack != siteMap.Nodes[0].Rack {
			nodeBytes[node.Number] = 300
		}
	}
	if actual := ComputeDataBytes(siteMap, nodeBytes); actual != 400 {
		t.Errorf("got %d bytes, expected a third of the 1200 of the other racks", actual)
	}
}

func TestRebuildInThreeRacksUsesAllPossibleNodes(t *testing.T) {
	t.Parallel()
	model := newSiteModel(t, buildRackMap(40, 3, 256))
	model.runToEnd()
	if result := model.measureRebuild(40); !HasThreeRacks(model.siteMap) || result.maxSentRatio > 2 || result.maxReceivedRatio > 3.5 {
		t.Errorf("the rebuild is %+v, expected at most twice the mean from any source, and 3.5 times to any destination", result)
	}
}
