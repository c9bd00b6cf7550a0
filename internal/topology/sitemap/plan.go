package sitemap

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// MaxLearnersPerNode limits the Raft groups, and separately the extent sets, that one node copies at a time.
	MaxLearnersPerNode = 4
	// LivenessTimeout is how long a node may be silent and still be given new replicas.
	LivenessTimeout = 5 * time.Second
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
}

// Plan returns the next version of current, or nil if nothing needs to change. reports has an
// element for each node of current. Plan marks nodes that were silent for replacementTimeout as
// dead, promotes ready learners, replaces the voters on dead and draining nodes, and evens out
// replicas and preferred leaders. It does so separately for the Raft groups and for the extent
// sets, so that no group waits for a copy of extents.
func Plan(current *pb.SiteMap, reports map[uint32]NodeReport, replacementTimeout time.Duration) *pb.SiteMap {
	next := current.CloneVT()
	next.Version++
	if len(next.ExtentSets) == 0 {
		next.ExtentSets = current.CloneVT().Shards
	}
	groups := &planner{next: next, reports: reports, shardSets: next.Shards}
	groups.updateNodeStates(replacementTimeout)
	groups.finishLearner(MapGroup, next.MapGroup)
	groups.planSets()
	groups.balanceLeaders()
	extents := &planner{next: next, reports: reports, shardSets: next.ExtentSets, isForExtents: true}
	for shard, set := range next.ExtentSets {
		extents.updateUncopiedVoters(uint32(shard), set, replacementTimeout)
	}
	extents.planSets()

	next.Version = current.Version
	if current.Version > 0 && proto.Equal(next, current) {
		return nil
	}
	next.Version++
	return next
}

// planner changes either the Raft groups or the extent sets of next.
type planner struct {
	next    *pb.SiteMap
	reports map[uint32]NodeReport
	// shardSets is next.ExtentSets if isForExtents, and otherwise next.Shards.
	shardSets    []*pb.ReplicaSet
	isForExtents bool
	// replicaCounts counts the shard replicas that each node has once all learners are promoted.
	replicaCounts map[uint32]int
	learnerCounts map[uint32]int
}

func (plan *planner) updateNodeStates(replacementTimeout time.Duration) {
	for _, node := range plan.next.Nodes {
		switch {
		case node.State == pb.SiteNodeState_SITE_NODE_STATE_DRAINING:
		case plan.reports[node.Number].SilentFor >= replacementTimeout:
			node.State = pb.SiteNodeState_SITE_NODE_STATE_DEAD
		case plan.isLive(node.Number):
			node.State = pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
		}
	}
}

func (plan *planner) planSets() {
	for shard, set := range plan.shardSets {
		plan.finishLearner(uint32(shard), set)
	}
	plan.countReplicas()
	if !plan.isForExtents {
		// The map group is first, because every other repair depends on its quorum.
		plan.repairSet(plan.next.MapGroup)
	}
	for _, set := range plan.shardSets {
		plan.repairSet(set)
	}
	plan.balanceReplicas()
}

// updateUncopiedVoters lets the learner of the extent set do without two dead voters, which would block its puts for good.
// One of them that returns with all its extents stands for both, because it and the third voter were a majority.
func (plan *planner) updateUncopiedVoters(shard uint32, set *pb.ReplicaSet, replacementTimeout time.Duration) {
	if len(set.UncopiedVoters) == 0 {
		deadVoters := slices.DeleteFunc(slices.Clone(set.Voters), func(voter uint32) bool { return plan.reports[voter].SilentFor < replacementTimeout })
		if set.Learner != 0 && len(set.Voters) == ReplicaCount && len(deadVoters) == 2 {
			set.UncopiedVoters, set.UncopiedVersion = deadVoters, plan.next.Version
		}
		return
	}
	hasAllExtents := false
	set.UncopiedVoters = slices.DeleteFunc(set.UncopiedVoters, func(voter uint32) bool {
		return slices.ContainsFunc(plan.reports[voter].ReadyLearners, func(ready *pb.ReadyLearner) bool {
			isCurrent := ready.Group == shard && ready.UncopiedVersion == set.UncopiedVersion
			hasAllExtents = hasAllExtents || isCurrent && ready.HasAllExtents
			return isCurrent
		})
	})
	if hasAllExtents || len(set.UncopiedVoters) == 0 {
		set.UncopiedVoters, set.UncopiedVersion = nil, 0
	}
}

// finishLearner promotes the learner of set if it is ready, and cancels it if its node is inactive, blocks puts,
// or is full while another has space.
func (plan *planner) finishLearner(group uint32, set *pb.ReplicaSet) {
	if set.Learner == 0 {
		return
	}
	if plan.isActive(set.Learner) {
		// A copy of extents takes hours, and can replace any voter. One that has failed meanwhile is more urgent.
		failedVoter := plan.chooseInactiveVoter(set)
		if plan.isForExtents && set.ReplacedVoter != 0 && failedVoter != 0 && plan.isLive(set.ReplacedVoter) && !plan.isLive(failedVoter) {
			set.ReplacedVoter = failedVoter
		}
		hasAlternative := slices.ContainsFunc(plan.next.Nodes, func(node *pb.SiteNode) bool { return plan.mayJoin(set, node.Number) && !plan.isFull(node.Number) })
		if plan.isLearnerReady(group, set) {
			set.Voters = ListTargetVoters(set)
		} else if !plan.blocksPuts(set, set.Learner) && (!plan.isFull(set.Learner) || !hasAlternative) {
			return
		}
	}
	set.Learner, set.ReplacedVoter, set.LearnerVersion = 0, 0, 0
}

// blocksPuts reports whether learner would fail the puts to set. With a silent voter they need all other members.
func (plan *planner) blocksPuts(set *pb.ReplicaSet, learner uint32) bool {
	isSilent := func(node uint32) bool { return plan.reports[node].SilentFor >= LivenessTimeout }
	return plan.isForExtents && (isSilent(learner) || plan.isFull(learner)) && slices.ContainsFunc(set.Voters, isSilent)
}

func (plan *planner) isLearnerReady(group uint32, set *pb.ReplicaSet) bool {
	return plan.isEligible(set.Learner) &&
		slices.ContainsFunc(plan.reports[set.Learner].ReadyLearners, func(ready *pb.ReadyLearner) bool {
			return ready.Group == group && ready.IsExtentSet == plan.isForExtents && ready.LearnerVersion == set.LearnerVersion
		})
}

func (plan *planner) countReplicas() {
	plan.replicaCounts, plan.learnerCounts = map[uint32]int{}, map[uint32]int{}
	for _, set := range plan.shardSets {
		for _, voter := range set.Voters {
			plan.replicaCounts[voter]++
		}
		plan.countLearner(set)
	}
}

func (plan *planner) countLearner(set *pb.ReplicaSet) {
	if set.Learner != 0 && set != plan.next.MapGroup {
		plan.learnerCounts[set.Learner]++
		plan.replicaCounts[set.Learner]++
		plan.replicaCounts[set.ReplacedVoter]--
	}
}

// repairSet assigns a learner to set if it has an inactive voter or too few voters.
func (plan *planner) repairSet(set *pb.ReplicaSet) {
	replacedVoter := plan.chooseInactiveVoter(set)
	if set.Learner != 0 || replacedVoter == 0 && len(set.Voters) >= ReplicaCount {
		return
	}
	if learner := plan.chooseLearner(set); learner != 0 {
		plan.assignLearner(set, learner, replacedVoter)
	}
}

// chooseInactiveVoter prefers a silent voter to one that still answers, which keeps the quorum.
func (plan *planner) chooseInactiveVoter(set *pb.ReplicaSet) (chosen uint32) {
	for _, voter := range set.Voters {
		if !plan.isActive(voter) && (chosen == 0 || plan.reports[voter].SilentFor > plan.reports[chosen].SilentFor) {
			chosen = voter
		}
	}
	return chosen
}

// chooseLearner returns the eligible node outside set with the fewest replicas, or 0. A full node is the last choice.
func (plan *planner) chooseLearner(set *pb.ReplicaSet) (chosen uint32) {
	fullNode, hasSpace := uint32(0), false
	for _, node := range plan.next.Nodes {
		number := node.Number
		if !plan.mayJoin(set, number) {
			continue
		}
		if hasSpace = hasSpace || !plan.isFull(number); plan.isFull(number) {
			fullNode = number
		} else if plan.learnerCounts[number] < MaxLearnersPerNode && (chosen == 0 || plan.replicaCounts[number] < plan.replicaCounts[chosen]) {
			chosen = number
		}
	}
	if !hasSpace && plan.learnerCounts[fullNode] < MaxLearnersPerNode {
		return fullNode
	}
	return chosen
}

func (plan *planner) mayJoin(set *pb.ReplicaSet, node uint32) bool {
	return plan.isEligible(node) && !HasReplica(set, node) && !plan.blocksPuts(set, node)
}

func (plan *planner) isFull(node uint32) bool { return plan.reports[node].IsFull }

func (plan *planner) assignLearner(set *pb.ReplicaSet, learner, replacedVoter uint32) {
	set.Learner, set.ReplacedVoter, set.LearnerVersion = learner, replacedVoter, plan.next.Version
	if len(set.UncopiedVoters) > 0 {
		set.UncopiedVersion = plan.next.Version // Until they know of this learner, they may take puts that it omits.
	}
	plan.countLearner(set)
}

// balanceReplicas moves a replica if that narrows the difference between two nodes. It leaves sets
// with a silent voter alone.
func (plan *planner) balanceReplicas() {
	for _, set := range plan.shardSets {
		if set.Learner != 0 || slices.ContainsFunc(set.Voters, func(voter uint32) bool { return !plan.isEligible(voter) }) {
			continue
		}
		fullest := slices.MaxFunc(set.Voters, func(left, right uint32) int {
			return plan.replicaCounts[left] - plan.replicaCounts[right]
		})
		if learner := plan.chooseLearner(set); learner != 0 && !plan.isFull(learner) && plan.replicaCounts[fullest]-plan.replicaCounts[learner] >= 2 {
			plan.assignLearner(set, learner, fullest)
		}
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
			if plan.isEligible(voter) && (!plan.isActive(preferred) || leaderCounts[preferred]-leaderCounts[voter] >= 2) {
				set.Voters[0], set.Voters[index] = voter, preferred
				leaderCounts[preferred]--
				leaderCounts[voter]++
			}
		}
	}
}

func (plan *planner) isActive(node uint32) bool {
	return FindNode(plan.next, node).State == pb.SiteNodeState_SITE_NODE_STATE_ACTIVE
}

func (plan *planner) isEligible(node uint32) bool {
	return plan.isActive(node) && plan.isLive(node)
}

func (plan *planner) isLive(node uint32) bool {
	return !plan.reports[node].IsUnknown && plan.reports[node].SilentFor < LivenessTimeout
}
