package sitemap

import (
	"fmt"
	"slices"
	"time"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// siteModel runs the real planner against nodes that copy and drop extent groups as the extent service does. Its
// unit of data is an extent group after modelSplitCount splits.
type siteModel struct {
	t       rapid.TB
	siteMap *pb.SiteMap
	// reports has the state of each node, without ReadyLearners.
	reports map[uint32]NodeReport
	// holders has the nodes that have each unit.
	holders [][]uint32
	// unitBytes is the size of each unit.
	unitBytes uint64
	// copiedUnitCount counts the copies.
	copiedUnitCount int
	// sentCounts and receivedCounts count units by node. The live voters that have a unit share its transfer.
	sentCounts, receivedCounts map[uint32]float64
}

// modelUnitCount is at least the largest number of extent groups.
const modelUnitCount = maxGroupCount

// buildRackMap returns the initial map of nodes that are divided among rackCount racks in order.
func buildRackMap(nodeCount, rackCount int, shardCount uint32) *pb.SiteMap {
	config := buildConfig(nodeCount, shardCount)
	for index := range config.Sites[0].Nodes {
		config.Sites[0].Nodes[index].Rack = getRackName(index, nodeCount, rackCount)
	}
	SetInitialPlacement(&config.Sites[0])
	return BuildInitial(config, 1)
}

func getRackName(nodeIndex, nodeCount, rackCount int) string {
	if rackCount == 0 {
		return ""
	}
	return fmt.Sprint("rack-", nodeIndex*rackCount/nodeCount)
}

// newSiteModel requires a shard count that is a power of two.
func newSiteModel(t rapid.TB, siteMap *pb.SiteMap) *siteModel {
	model := &siteModel{t: t, siteMap: siteMap, reports: map[uint32]NodeReport{}, holders: make([][]uint32, modelUnitCount)}
	for unit := range model.holders {
		model.holders[unit] = slices.Clone(model.getSet(unit).Voters)
	}
	model.resetCounts()
	return model
}

// newFilledModel returns a balanced site of equal nodes, the fullest of which has used usedPercent of its capacity.
func newFilledModel(t rapid.TB, siteMap *pb.SiteMap, usedPercent uint64) *siteModel {
	const capacityBytes = 1 << 40
	model := newSiteModel(t, siteMap)
	for _, node := range siteMap.Nodes {
		model.setCapacity(node.Number, capacityBytes)
	}
	model.runToEnd()
	model.resetCounts()
	model.unitBytes = 1
	maxUnitCount := uint64(0)
	for _, node := range siteMap.Nodes {
		maxUnitCount = max(maxUnitCount, capacityBytes-model.getCapacity(node.Number).AvailableBytes)
	}
	model.unitBytes = capacityBytes * usedPercent / 100 / maxUnitCount
	return model
}

func (model *siteModel) resetCounts() {
	model.copiedUnitCount, model.sentCounts, model.receivedCounts = 0, map[uint32]float64{}, map[uint32]float64{}
}

func (model *siteModel) getSet(unit int) *pb.ReplicaSet {
	return GetExtentSet(model.siteMap, block.Group{Index: uint32(unit), Count: modelUnitCount}.Encode(uint32(len(model.siteMap.Shards))))
}

func (model *siteModel) applyChange(change *pb.MembershipChange) {
	next, err := ApplyChange(model.siteMap, change)
	if err != nil {
		model.t.Fatal(err)
	}
	model.siteMap = next
}

func (model *siteModel) setSilence(node uint32, silentFor time.Duration) {
	report := model.reports[node]
	report.SilentFor = silentFor
	model.reports[node] = report
}

func (model *siteModel) setCapacity(node uint32, byteCount uint64) {
	report := model.reports[node]
	report.Capacity = &pb.Capacity{TotalBytes: byteCount}
	model.reports[node] = report
}

func (model *siteModel) isRunning(node uint32) bool { return model.reports[node].SilentFor == 0 }

// getCapacity returns the capacity of node with the space that its units leave, or nil if it has none.
func (model *siteModel) getCapacity(node uint32) *pb.Capacity {
	capacity := model.reports[node].Capacity.CloneVT()
	if capacity == nil {
		return nil
	}
	capacity.AvailableBytes = capacity.TotalBytes
	for unit := 0; unit < modelUnitCount && model.unitBytes > 0; unit++ {
		if slices.Contains(model.holders[unit], node) {
			capacity.AvailableBytes -= min(capacity.AvailableBytes, model.unitBytes)
		}
	}
	return capacity
}

// copyGroup gives node the units of the extent group at index, and reports whether a running voter had them all.
func (model *siteModel) copyGroup(node uint32, index int) bool {
	for unit := index; unit < modelUnitCount; unit += len(getExtentSets(model.siteMap)) {
		if slices.Contains(model.holders[unit], node) {
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(model.getSet(unit).Voters), func(voter uint32) bool {
			return !model.isRunning(voter) || !slices.Contains(model.holders[unit], voter)
		})
		if len(sources) == 0 {
			return false
		}
		for _, source := range sources {
			model.sentCounts[source] += 1 / float64(len(sources))
		}
		model.holders[unit] = append(model.holders[unit], node)
		model.copiedUnitCount++
		model.receivedCounts[node]++
	}
	return true
}

// runStep lets the learners for which isFast is true finish, plans once, drops the surplus, and reports whether the map has changed.
func (model *siteModel) runStep(isFast func() bool) bool {
	reports := map[uint32]NodeReport{}
	for _, node := range model.siteMap.Nodes {
		reports[node.Number] = model.reports[node.Number]
	}
	addReady := func(group uint32, set *pb.ReplicaSet, isExtentSet bool) {
		report := reports[set.Learner]
		report.ReadyLearners = append(report.ReadyLearners, &pb.ReadyLearner{Group: group, LearnerVersion: set.LearnerVersion, IsExtentSet: isExtentSet})
		reports[set.Learner] = report
	}
	mayFinish := func(set *pb.ReplicaSet) bool { return set.Learner != 0 && model.isRunning(set.Learner) && isFast() }
	for _, group := range ListGroups(model.siteMap) {
		if set := GetReplicaSet(model.siteMap, group); mayFinish(set) {
			addReady(group, set, false)
		}
	}
	for group, set := range ListExtentSets(model.siteMap) {
		if mayFinish(set) && model.copyGroup(set.Learner, int(block.DecodeGroup(group, uint32(len(model.siteMap.Shards))).Index)) {
			addReady(group, set, true)
		}
		for _, voter := range set.UncopiedVoters {
			if report := reports[voter]; model.isRunning(voter) && isFast() {
				report.ReadyLearners = append(report.ReadyLearners, &pb.ReadyLearner{Group: group, IsExtentSet: true, UncopiedVersion: set.UncopiedVersion})
				reports[voter] = report
			}
		}
	}
	for node, report := range reports {
		report.Capacity = model.getCapacity(node)
		reports[node] = report
	}
	next := Plan(model.siteMap, reports, testReplacementTimeout)
	if next == nil {
		return false
	}
	checkStep(model.t, model.siteMap, next)
	model.checkRacks(next)
	model.siteMap = next
	for unit, holders := range model.holders {
		set := model.getSet(unit)
		// A voter counts in write quorums and proves extents absent, so it must have all that its group has.
		if slices.ContainsFunc(set.Voters, func(voter uint32) bool { return !slices.Contains(holders, voter) }) {
			model.t.Fatalf("unit %d is on %v, but version %d has the set %v", unit, holders, next.Version, set)
		}
		model.holders[unit] = slices.DeleteFunc(holders, func(node uint32) bool { return !HasReplica(set, node) && model.isRunning(node) })
	}
	return true
}

// checkRacks fails if next assigns a learner that puts more replicas of a set into one rack, unless it replaces an inactive voter.
func (model *siteModel) checkRacks(next *pb.SiteMap) {
	countRackPairs := func(voters []uint32) (pairCount int) {
		var nodes []*pb.SiteNode
		for _, voter := range voters {
			pairCount += countRackNeighbours(FindNode(next, voter), nodes)
			nodes = append(nodes, FindNode(next, voter))
		}
		return pairCount
	}
	for _, set := range slices.Concat(next.Shards, next.ExtentSets, []*pb.ReplicaSet{next.MapGroup}) {
		isOptional := set.LearnerVersion == next.Version && set.ReplacedVoter != 0 && FindNode(next, set.ReplacedVoter).State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
		if isOptional && countRackPairs(ListTargetVoters(set)) > countRackPairs(set.Voters) {
			model.t.Fatalf("the move %v puts more replicas into one rack of %v", set, next.Nodes)
		}
	}
}

// runToEnd returns the number of map versions until nothing changes.
func (model *siteModel) runToEnd() (stepCount int) {
	for model.runStep(func() bool { return true }) {
		if stepCount++; stepCount > 2000 {
			model.t.Fatalf("the plan does not converge: %v", model.siteMap)
		}
	}
	return stepCount
}

func (model *siteModel) countViolations() (violationCount int) {
	racks := NewRackTable(model.siteMap)
	for _, set := range slices.Concat(model.siteMap.Shards, getExtentSets(model.siteMap), []*pb.ReplicaSet{model.siteMap.MapGroup}) {
		if rack, _ := racks.FindViolation(set); rack != "" {
			violationCount++
		}
	}
	return violationCount
}

// getUsableFraction returns the part of the nodes' capacity that is used when the first one is full.
func (model *siteModel) getUsableFraction() float64 {
	replicaCounts, totalBytes, maxLoad := map[uint32]float64{}, 0.0, 0.0
	for _, set := range getExtentSets(model.siteMap) {
		for _, voter := range set.Voters {
			replicaCounts[voter]++
		}
	}
	for _, node := range model.siteMap.Nodes {
		if byteCount := float64(max(1, model.reports[node.Number].Capacity.GetTotalBytes())); model.isRunning(node.Number) {
			totalBytes, maxLoad = totalBytes+byteCount, max(maxLoad, replicaCounts[node.Number]/byteCount)
		}
	}
	return float64(ReplicaCount*len(getExtentSets(model.siteMap))) / totalBytes / maxLoad
}

// rebuildResult has the largest amounts that one node has sent and received, divided by the mean of all other nodes.
type rebuildResult struct {
	sourceCount, destinationCount  int
	maxSentRatio, maxReceivedRatio float64
}

// measureRebuild replaces node in a copy of the model.
func (model *siteModel) measureRebuild(node uint32) (result rebuildResult) {
	rebuilt := newSiteModel(model.t, model.siteMap)
	rebuilt.setSilence(node, testReplacementTimeout)
	for CountReplicas(rebuilt.siteMap, node) > 0 {
		if !rebuilt.runStep(func() bool { return true }) {
			model.t.Fatalf("the rebuild of node %d does not end", node)
		}
	}
	meanCount := float64(rebuilt.copiedUnitCount) / float64(len(model.siteMap.Nodes)-1)
	for _, count := range rebuilt.sentCounts {
		result.sourceCount, result.maxSentRatio = result.sourceCount+1, max(result.maxSentRatio, count/meanCount)
	}
	for _, count := range rebuilt.receivedCounts {
		result.destinationCount, result.maxReceivedRatio = result.destinationCount+1, max(result.maxReceivedRatio, count/meanCount)
	}
	return result
}
