package sitemap

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxLearnersPerNode limits the Raft groups, and separately the extent groups, that one node copies at a time.
	// Each split doubles the limit for extent groups, up to maxExtentLearnersPerNode.
	MaxLearnersPerNode       = 4
	maxExtentLearnersPerNode = 16
	// LivenessTimeout is how long a node may be silent and still be given new replicas.
	LivenessTimeout = 5 * time.Second
	// putBlockingTimeout is how long a learner and a voter of an extent set may both be silent, as after the loss of their rack.
	// Puts wait until the learner is cancelled, so this is well below fragment.RefusalTimeout.
	putBlockingTimeout = 1500 * time.Millisecond
	// maxCapacityDrift is the factor by which the proportions of the capacities change before the map records them again.
	maxCapacityDrift = 1.1
)

// NodeReport is what the leader of the map group has heard from one node.
type NodeReport struct {
	// IsUnknown means that the leader's process has had no update from the node.
	IsUnknown bool
	// SilentFor is the time since the node's last update, or since the leader's process started.
	SilentFor     time.Duration
	ReadyLearners []*pb.ReadyLearner
	// IsFull means that the node has no space for another replica.
	IsFull bool
	// Capacity is nil if it is unknown.
	Capacity *pb.Capacity
	// Rack is that of the node in its own cluster file, or empty.
	Rack string
}

// Plan returns the next version of current, or nil if nothing needs to change. reports has an element for each node of current.
//
// Plan marks nodes that were silent for replacementTimeout as dead, and promotes ready learners. In this order of precedence, it then
// replaces the voters on dead and draining nodes, separates the voters by rack, evens out the replicas, and spreads the pairs of nodes
// that share extents. It does so separately for the Raft groups and for the extent sets, so that no group waits for a copy of extents.
// See journal/replica-placement.md.
func Plan(current *pb.SiteMap, reports map[uint32]NodeReport, replacementTimeout time.Duration) *pb.SiteMap {
	next := current.CloneVT()
	next.Version++
	if len(next.ExtentSets) == 0 {
		next.ExtentSets = current.CloneVT().Shards
	}
	updateNodes(next, reports, replacementTimeout)
	updateCapacities(next, reports)
	newPlanner(next, reports, false).planRaftGroups()
	newPlanner(next, countTrashInReports(next, reports), true).planExtentSets(replacementTimeout)
	if inactiveCount := CountInactiveExtentVoters(next); inactiveCount == 0 || inactiveCount > next.RebuildReplicaCount {
		next.RebuildReplicaCount = inactiveCount
	}

	next.Version = current.Version
	if current.Version > 0 && proto.Equal(next, current) {
		return nil
	}
	next.Version++
	return next
}

func (report NodeReport) isLive() bool {
	return !report.IsUnknown && report.SilentFor < LivenessTimeout
}

func updateNodes(siteMap *pb.SiteMap, reports map[uint32]NodeReport, replacementTimeout time.Duration) {
	for _, node := range siteMap.Nodes {
		report := reports[node.Number]
		switch {
		case node.State == pb.SiteNodeState_SITE_NODE_STATE_DRAINING:
		case report.SilentFor >= replacementTimeout:
			node.State = pb.SiteNodeState_SITE_NODE_STATE_DEAD
		case report.isLive():
			node.State = pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
		}
		if report.isLive() && report.Rack != "" && report.Rack != node.ConfiguredRack {
			node.Rack, node.ConfiguredRack = report.Rack, report.Rack
		}
	}
}

// updateCapacities records the capacities of all live nodes at once, so that a change that they have in common moves nothing.
func updateCapacities(siteMap *pb.SiteMap, reports map[uint32]NodeReport) {
	if len(siteMap.Nodes) <= ReplicaCount {
		return
	}
	reportedBytes, hasNewNode := map[*pb.SiteNode]uint64{}, false
	var ratios []float64
	for _, node := range siteMap.Nodes {
		if report := reports[node.Number]; report.isLive() && report.Capacity != nil {
			reportedBytes[node], hasNewNode = max(1, report.Capacity.TotalBytes), hasNewNode || node.CapacityBytes == 0
			ratios = append(ratios, float64(reportedBytes[node])/float64(max(1, node.CapacityBytes)))
		}
	}
	if hasNewNode || len(ratios) > 0 && slices.Max(ratios) > maxCapacityDrift*slices.Min(ratios) {
		for node, byteCount := range reportedBytes {
			node.CapacityBytes = byteCount
		}
	}
}

// planner changes either the Raft groups or the extent sets of next.
type planner struct {
	next *pb.SiteMap
	// sets is next.ExtentSets if isForExtents, and otherwise next.Shards.
	sets         []*pb.ReplicaSet
	isForExtents bool
	// nodes is in the order of next.Nodes.
	nodes         []*plannedNode
	nodesByNumber map[uint32]*plannedNode
	// maxLearnerCount is the limit per node.
	maxLearnerCount int
	// groupBytes is the result of estimateGroupBytes, if isForExtents.
	groupBytes uint64
}

// plannedNode is a node as it will be once all learners are promoted.
type plannedNode struct {
	*pb.SiteNode
	NodeReport
	// index is that in planner.nodes.
	index int
	// weight is the node's capacity for extents, and 1 for Raft groups, whose cost is their requests.
	weight       float64
	replicaCount int
	// learnerCounts counts the node's learners by the countMissingVoters of their sets.
	learnerCounts [ReplicaCount + 1]int
	// sharedCounts has, by the index of another node, the number of sets with both.
	sharedCounts []int
	// sets has those of planner.sets in which the node is a voter now.
	sets []*pb.ReplicaSet
}

func newPlanner(next *pb.SiteMap, reports map[uint32]NodeReport, isForExtents bool) *planner {
	plan := &planner{next: next, sets: next.Shards, isForExtents: isForExtents, nodesByNumber: map[uint32]*plannedNode{}, maxLearnerCount: MaxLearnersPerNode}
	// A node of unknown capacity has never been live, so it receives nothing. The largest weight keeps its initial replicas on it.
	maxCapacityBytes := uint64(1)
	for _, node := range next.Nodes {
		maxCapacityBytes = max(maxCapacityBytes, node.CapacityBytes)
	}
	for index, node := range next.Nodes {
		planned := &plannedNode{SiteNode: node, NodeReport: reports[node.Number], index: index, weight: 1, sharedCounts: make([]int, len(next.Nodes))}
		if isForExtents {
			planned.weight = float64(cmp.Or(node.CapacityBytes, maxCapacityBytes))
		}
		plan.nodes, plan.nodesByNumber[node.Number] = append(plan.nodes, planned), planned
	}
	return plan
}

func (plan *planner) planRaftGroups() {
	plan.finishLearner(MapGroup, plan.next.MapGroup)
	for shard, set := range plan.sets {
		plan.finishLearner(uint32(shard), set)
	}
	plan.countReplicas()
	// The map group is first, because every other repair depends on its quorum.
	plan.repairSet(plan.next.MapGroup)
	plan.repairSets()
	plan.separateRacks(plan.next.MapGroup)
	for _, set := range plan.sets {
		plan.separateRacks(set)
	}
	plan.balanceReplicas()
	plan.balanceLeaders()
}

func (plan *planner) planExtentSets(replacementTimeout time.Duration) {
	for group, set := range ListExtentSets(plan.next) {
		plan.updateUncopiedVoters(group, set, replacementTimeout)
		plan.finishLearner(group, set)
	}
	plan.splitGroups()
	plan.maxLearnerCount = min(MaxLearnersPerNode<<min(GetSplitCount(plan.next), block.MaxSplitCount), maxExtentLearnersPerNode)
	plan.countReplicas()
	plan.repairSets()
	for _, set := range plan.sets {
		plan.separateRacks(set)
	}
	// Further copies would delay the split.
	if !plan.needsSplit() {
		plan.balanceReplicas()
		plan.spreadPairs()
	}
}

// updateUncopiedVoters lets the learner of the extent set do without two dead voters, which would block its puts for good.
// One of them that returns with all its extents stands for both, because it and the third voter were a majority.
func (plan *planner) updateUncopiedVoters(group uint32, set *pb.ReplicaSet, replacementTimeout time.Duration) {
	if len(set.UncopiedVoters) == 0 {
		if set.Learner == 0 || len(set.Voters) != ReplicaCount {
			return
		}
		deadVoters := slices.DeleteFunc(slices.Clone(set.Voters), func(voter uint32) bool { return plan.nodesByNumber[voter].SilentFor < replacementTimeout })
		if len(deadVoters) == 2 {
			set.UncopiedVoters, set.UncopiedVersion = deadVoters, plan.next.Version
		}
		return
	}
	hasAllExtents := false
	set.UncopiedVoters = slices.DeleteFunc(set.UncopiedVoters, func(voter uint32) bool {
		return slices.ContainsFunc(plan.nodesByNumber[voter].ReadyLearners, func(ready *pb.ReadyLearner) bool {
			isCurrent := ready.Group == group && ready.UncopiedVersion == set.UncopiedVersion
			hasAllExtents = hasAllExtents || isCurrent && ready.HasAllExtents
			return isCurrent
		})
	})
	if hasAllExtents || len(set.UncopiedVoters) == 0 {
		set.UncopiedVoters, set.UncopiedVersion = nil, 0
	}
}

// finishLearner promotes the learner of set if it is ready, and cancels it if its node is inactive, blocks puts, or is out of space.
func (plan *planner) finishLearner(group uint32, set *pb.ReplicaSet) {
	if set.Learner == 0 {
		return
	}
	if learner := plan.nodesByNumber[set.Learner]; learner.isActive() {
		// A copy of extents takes hours, and can replace any voter. One that has failed meanwhile is more urgent.
		failedVoter := plan.chooseInactiveVoter(set)
		if plan.isForExtents && set.ReplacedVoter != 0 && failedVoter != nil && plan.nodesByNumber[set.ReplacedVoter].isLive() && !failedVoter.isLive() {
			set.ReplacedVoter = failedVoter.Number
		}
		if plan.isLearnerReady(group, set) {
			set.Voters = ListTargetVoters(set)
		} else if !plan.blocksPuts(set, learner) && !plan.isOutOfSpace(set, learner) {
			return
		}
	}
	clearLearner(set)
}

func clearLearner(set *pb.ReplicaSet) { set.Learner, set.ReplacedVoter, set.LearnerVersion = 0, 0, 0 }

// blocksPuts reports whether learner is silent and would fail the puts to set. With a silent voter they need all other members.
func (plan *planner) blocksPuts(set *pb.ReplicaSet, learner *plannedNode) bool {
	isSilent := func(node uint32) bool { return plan.nodesByNumber[node].SilentFor >= putBlockingTimeout }
	return plan.isForExtents && learner.SilentFor >= putBlockingTimeout && slices.ContainsFunc(set.Voters, isSilent)
}

func (plan *planner) isLearnerReady(group uint32, set *pb.ReplicaSet) bool {
	learner := plan.nodesByNumber[set.Learner]
	return learner.isEligible() &&
		slices.ContainsFunc(learner.ReadyLearners, func(ready *pb.ReadyLearner) bool {
			return ready.Group == group && ready.IsExtentSet == plan.isForExtents && ready.LearnerVersion == set.LearnerVersion
		})
}

func (plan *planner) countReplicas() {
	for _, set := range plan.sets {
		plan.countVoters(ListTargetVoters(set), +1)
		plan.countLearner(set)
		for _, voter := range set.Voters {
			plan.nodesByNumber[voter].sets = append(plan.nodesByNumber[voter].sets, set)
		}
	}
	if plan.isForExtents {
		plan.groupBytes = plan.estimateGroupBytes()
	}
}

func (plan *planner) countVoters(voters []uint32, sign int) {
	for index, voter := range voters {
		node := plan.nodesByNumber[voter]
		node.replicaCount += sign
		for _, number := range voters[:index] {
			other := plan.nodesByNumber[number]
			node.sharedCounts[other.index] += sign
			other.sharedCounts[node.index] += sign
		}
	}
}

func (plan *planner) countLearner(set *pb.ReplicaSet) {
	if set.Learner != 0 {
		plan.nodesByNumber[set.Learner].learnerCounts[plan.countMissingVoters(set)]++
	}
}

// countMissingVoters returns how many replicas set lacks, or has on nodes that are not live.
func (plan *planner) countMissingVoters(set *pb.ReplicaSet) int {
	missingCount := ReplicaCount
	for _, voter := range set.Voters {
		if plan.nodesByNumber[voter].isLive() {
			missingCount--
		}
	}
	return max(0, missingCount)
}

// hasLearnerSlot reports whether node may start to copy a set with missingCount missing voters. The copies of more redundant
// extent sets do not count, because the node pauses them. The others must fit too. Their copied part counts twice until they end.
func (plan *planner) hasLearnerSlot(node *plannedNode, missingCount int) bool {
	learnerCount := 0
	for index, count := range node.learnerCounts {
		if index >= missingCount || !plan.isForExtents {
			learnerCount += count
		}
	}
	return learnerCount < plan.maxLearnerCount && (!plan.isForExtents || plan.hasSpace(node, missingCount, learnerCount+1))
}

// repairSets repairs the least redundant sets first.
func (plan *planner) repairSets() {
	damaged := slices.DeleteFunc(slices.Clone(plan.sets), func(set *pb.ReplicaSet) bool { return !plan.needsRepair(set) })
	slices.SortStableFunc(damaged, func(left, right *pb.ReplicaSet) int {
		return plan.countMissingVoters(right) - plan.countMissingVoters(left)
	})
	for _, set := range damaged {
		plan.repairSet(set)
	}
}

func (plan *planner) needsRepair(set *pb.ReplicaSet) bool {
	return set.Learner == 0 && (len(set.Voters) < ReplicaCount || plan.chooseInactiveVoter(set) != nil)
}

// repairSet assigns a learner to set if it has an inactive voter or too few voters. If no other rack has a
// live node with space, a third replica in a used rack is better than none. A full node is the last choice for a Raft group.
func (plan *planner) repairSet(set *pb.ReplicaSet) {
	if !plan.needsRepair(set) {
		return
	}
	replaced := plan.chooseInactiveVoter(set)
	chosen := plan.chooseMove(set, replaced, true)
	if chosen.learner != nil && plan.hasLearnerSlot(chosen.learner, plan.countMissingVoters(set)) {
		plan.assignLearner(chosen)
		plan.cancelDisplacedCopies(chosen.learner, plan.countMissingVoters(set))
	}
}

// chooseInactiveVoter prefers a silent voter to one that still answers, which keeps the quorum. It returns nil if all are active.
func (plan *planner) chooseInactiveVoter(set *pb.ReplicaSet) (chosen *plannedNode) {
	for _, number := range set.Voters {
		if voter := plan.nodesByNumber[number]; !voter.isActive() && (chosen == nil || voter.SilentFor > chosen.SilentFor) {
			chosen = voter
		}
	}
	return chosen
}

func (plan *planner) mayJoin(set *pb.ReplicaSet, node *plannedNode) bool {
	return node.isEligible() && !HasReplica(set, node.Number) && !plan.blocksPuts(set, node)
}

func (plan *planner) assignLearner(chosen move) {
	set := chosen.set
	set.Learner, set.LearnerVersion = chosen.learner.Number, plan.next.Version
	if chosen.replaced != nil {
		set.ReplacedVoter = chosen.replaced.Number
	}
	if len(set.UncopiedVoters) > 0 {
		set.UncopiedVersion = plan.next.Version // Until they know of this learner, they may take puts that it omits.
	}
	if set != plan.next.MapGroup {
		plan.countVoters(set.Voters, -1)
		plan.countVoters(ListTargetVoters(set), +1)
		plan.countLearner(set)
	}
}

// balanceLeaders moves the preference away from inactive nodes, and between voters if that narrows
// the difference between them.
func (plan *planner) balanceLeaders() {
	leaderCounts := map[uint32]int{}
	for _, set := range plan.next.Shards {
		leaderCounts[set.Voters[0]]++
	}
	for _, set := range plan.next.Shards {
		for index, voter := range set.Voters {
			preferred := set.Voters[0]
			if plan.nodesByNumber[voter].isEligible() && (!plan.nodesByNumber[preferred].isActive() || leaderCounts[preferred]-leaderCounts[voter] >= 2) {
				set.Voters[0], set.Voters[index] = voter, preferred
				leaderCounts[preferred]--
				leaderCounts[voter]++
			}
		}
	}
}

func (node *plannedNode) isActive() bool {
	return node.State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
}

func (node *plannedNode) isEligible() bool { return node.isActive() && node.isLive() }
