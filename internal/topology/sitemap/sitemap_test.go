package sitemap

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const testReplacementTimeout = time.Minute

func buildConfig(nodeCount int, shardCount uint32) *cluster.Config {
	site := cluster.Site{Number: 1, Name: "tokyo"}
	for number := range uint32(nodeCount) {
		site.Nodes = append(site.Nodes, cluster.Node{Number: number + 1, Name: fmt.Sprint("tokyo-", number+1), Address: "127.0.0.1:1"})
	}
	return &cluster.Config{Name: "test", ShardCount: shardCount, Sites: []cluster.Site{site}}
}

// runPlanner plans until nothing changes. Each learner is ready in the round after its assignment.
func runPlanner(t rapid.TB, siteMap *pb.SiteMap, silentNodes map[uint32]bool) *pb.SiteMap {
	return runPlannerWithCopies(t, siteMap, silentNodes, true)
}

// runPlannerWithCopies is runPlanner, but no learner of an extent set is ready unless finishesCopies.
func runPlannerWithCopies(t rapid.TB, siteMap *pb.SiteMap, silentNodes map[uint32]bool, finishesCopies bool) *pb.SiteMap {
	for range 2000 {
		reports := map[uint32]NodeReport{}
		for node := range silentNodes {
			reports[node] = NodeReport{SilentFor: testReplacementTimeout}
		}
		addReady := func(group uint32, set *pb.ReplicaSet, isExtentSet bool) {
			if set.GetLearner() != 0 {
				report := reports[set.Learner]
				report.ReadyLearners = append(report.ReadyLearners, &pb.ReadyLearner{Group: group, LearnerVersion: set.LearnerVersion, IsExtentSet: isExtentSet})
				reports[set.Learner] = report
			}
		}
		for _, group := range ListGroups(siteMap) {
			addReady(group, GetReplicaSet(siteMap, group), false)
		}
		for group, set := range ListExtentSets(siteMap) {
			if finishesCopies {
				addReady(group, set, true)
			}
		}
		next := Plan(siteMap, reports, testReplacementTimeout)
		if next == nil {
			return siteMap
		}
		checkStep(t, siteMap, next)
		siteMap = next
	}
	t.Fatalf("the plan does not converge: %v", siteMap)
	return nil
}

func checkStep(t rapid.TB, previous, next *pb.SiteMap) {
	if err := Validate(next); err != nil {
		t.Fatal(err)
	}
	checkSet := func(group uint32, before, after *pb.ReplicaSet) {
		if len(after.Voters) < len(before.Voters) {
			t.Fatalf("group %d lost a voter: %v, then %v", group, before, after)
		}
		for _, voter := range after.Voters {
			if !HasReplica(before, voter) {
				t.Fatalf("node %d became a voter of group %d without being its learner", voter, group)
			}
		}
	}
	for _, group := range ListGroups(next) {
		checkSet(group, GetReplicaSet(previous, group), GetReplicaSet(next, group))
	}
	for group, set := range ListExtentSets(next) {
		checkSet(group, GetExtentSet(previous, group), set)
	}
}

func TestPlanRepairsAndBalances(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(1, 12).Draw(t, "nodeCount")
		siteMap := BuildInitial(buildConfig(nodeCount, rapid.Uint32Range(1, 64).Draw(t, "shardCount")), 1)
		change := &pb.MembershipChange{}
		for range rapid.IntRange(max(0, 4-nodeCount), 4).Draw(t, "addedCount") {
			nodeCount++
			change.AddedNodes = append(change.AddedNodes, &pb.AddedNode{Site: 1, Number: uint32(nodeCount)})
		}
		siteMap, err := ApplyChange(siteMap, change)
		if err != nil {
			t.Fatal(err)
		}
		deadNode := rapid.Uint32Range(1, uint32(nodeCount)).Draw(t, "deadNode")
		siteMap = runPlanner(t, siteMap, map[uint32]bool{deadNode: true})
		if count := CountReplicas(siteMap, deadNode); count != 0 {
			t.Fatalf("dead node %d has %d replicas", deadNode, count)
		}
		siteMap = runPlanner(t, siteMap, nil)
		checkBalance(t, siteMap, siteMap.Shards)
		checkBalance(t, siteMap, siteMap.ExtentSets)
	})
}

func checkBalance(t rapid.TB, siteMap *pb.SiteMap, sets []*pb.ReplicaSet) {
	counts := make([]int, len(siteMap.Nodes))
	for shard, set := range sets {
		if len(set.Voters) != ReplicaCount || set.Learner != 0 {
			t.Fatalf("shard %d has replica set %v", shard, set)
		}
		for _, voter := range set.Voters {
			counts[voter-1]++
		}
	}
	if slices.Max(counts)-slices.Min(counts) > 1 {
		t.Fatalf("replica counts are %v", counts)
	}
}

func TestInitialMapAtProductionSizeNeedsNoMoves(t *testing.T) {
	initial := BuildInitial(buildConfig(40, 256), 1)
	if err := Validate(initial); err != nil {
		t.Fatal(err)
	}
	for shard, set := range Plan(initial, nil, testReplacementTimeout).Shards {
		if !proto.Equal(set, initial.Shards[shard]) {
			t.Errorf("shard %d changes from %v to %v at the first start", shard, initial.Shards[shard], set)
		}
	}
}

func TestVoterStaysUntilThisLearnerAssignmentIsReady(t *testing.T) {
	siteMap := BuildInitial(buildConfig(4, 1), 1)
	reports := map[uint32]NodeReport{1: {SilentFor: testReplacementTimeout}}
	siteMap = Plan(siteMap, reports, testReplacementTimeout)
	set := siteMap.Shards[0]
	if set.Learner != 4 || set.ReplacedVoter != 1 {
		t.Fatalf("replica set is %v, expected node 4 to replace node 1", set)
	}
	reports[4] = NodeReport{ReadyLearners: []*pb.ReadyLearner{{Group: 0, LearnerVersion: set.LearnerVersion - 1}}}
	if next := Plan(siteMap, reports, testReplacementTimeout); next != nil {
		t.Fatalf("a report for an earlier assignment changed the map to %v", next)
	}
}

func TestDrainAndRemove(t *testing.T) {
	expectError := func(siteMap *pb.SiteMap, change *pb.MembershipChange, text string) {
		t.Helper()
		if _, err := ApplyChange(siteMap, change); err == nil || !strings.Contains(err.Error(), text) {
			t.Fatalf("change %v: error is %v, expected %q", change, err, text)
		}
	}
	expectError(BuildInitial(buildConfig(3, 8), 1), &pb.MembershipChange{DrainedNode: 1}, "add a node first")
	config := buildConfig(4, 8)
	siteMap := BuildInitial(config, 1)
	expectError(siteMap, &pb.MembershipChange{RemovedNode: 1}, "drain it first")
	siteMap, err := ApplyChange(siteMap, &pb.MembershipChange{DrainedNode: 1})
	if err != nil {
		t.Fatal(err)
	}
	newSite := &pb.AddedNode{Site: 2, SiteName: "paris", Number: 9, Name: "paris-1", Address: "127.0.0.1:9"}
	siteMap, err = ApplyChange(runPlanner(t, siteMap, nil), &pb.MembershipChange{RemovedNode: 1, AddedNodes: []*pb.AddedNode{newSite}})
	if err != nil {
		t.Fatal(err)
	}
	expectError(siteMap, &pb.MembershipChange{AddedNodes: []*pb.AddedNode{{Site: 1, Number: 1}}}, "cannot be reused")

	merged := MergeConfig(config, siteMap)
	if removed, added := merged.GetDialAddress(1, 1), merged.GetDialAddress(1, 9); removed != "" || added != newSite.Address {
		t.Errorf("addresses of the removed and the added node are %q and %q", removed, added)
	}
	if len(config.Sites) != 1 || len(config.Sites[0].Nodes) != 4 {
		t.Errorf("MergeConfig modified its argument: %v", config)
	}
}

func TestApplyCommandAcceptsOnlyTheNextVersion(t *testing.T) {
	store := kv.NewMemory()
	for _, step := range []struct {
		version    uint64
		isAccepted bool
	}{{2, false}, {1, true}, {1, false}, {2, true}} {
		command, _ := (&pb.SiteMap{Version: step.version}).MarshalVT()
		if isAccepted := ApplyCommand(store, command); isAccepted != step.isAccepted {
			t.Fatalf("version %d: accepted is %v", step.version, isAccepted)
		}
	}
}

func TestWatcherIgnoresDeposedLeader(t *testing.T) {
	var announced []uint32
	watcher := NewWatcher(BuildInitial(buildConfig(3, 4), 1), Hooks{OnLeader: func(_, node uint32) { announced = append(announced, node) }})
	for index, step := range []struct {
		node           uint32
		term           uint64
		expectedLeader uint32
	}{{1, 5, 1}, {1, 5, 1}, {2, 6, 2}, {1, 5, 2}, {1, 0, 2}, {2, 0, 0}} {
		update := &pb.SiteUpdate{Node: step.node}
		if step.term != 0 {
			update.Leaderships = []*pb.Leadership{{Group: 3, Term: step.term}}
		}
		watcher.SetLeaderships(update)
		if leader := watcher.GetLeader(3); leader != step.expectedLeader {
			t.Fatalf("step %d: leader is %d, expected %d", index, leader, step.expectedLeader)
		}
	}
	if !slices.Equal(announced, []uint32{1, 2}) {
		t.Errorf("OnLeader reported nodes %v, expected [1 2]", announced)
	}
}

func TestWatcherIgnoresOvertakenUpdate(t *testing.T) {
	watcher := NewWatcher(BuildInitial(buildConfig(3, 4), 1), Hooks{})
	watcher.SetLeaderships(&pb.SiteUpdate{Node: 2, ProcessId: 7, Sequence: 9, Leaderships: []*pb.Leadership{{Group: 3, Term: 6}}})
	watcher.SetLeaderships(&pb.SiteUpdate{Node: 2, ProcessId: 7, Sequence: 8})
	if leader := watcher.GetLeader(3); leader != 2 {
		t.Errorf("after an older update the leader is %d, expected 2", leader)
	}
	watcher.SetLeaderships(&pb.SiteUpdate{Node: 2, ProcessId: 8, Sequence: 1})
	if leader := watcher.GetLeader(3); leader != 0 {
		t.Errorf("after the first update of a restarted node the leader is %d, expected 0", leader)
	}
}

func FuzzWatcherReceive(f *testing.F) {
	initial := BuildInitial(buildConfig(3, 2), 1)
	seed, _ := (&pb.SiteUpdate{Node: 1, Map: Plan(initial, nil, time.Minute), Leaderships: []*pb.Leadership{{Group: MapGroup}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, payload []byte) {
		watcher := NewWatcher(initial, Hooks{})
		_ = watcher.Receive(payload)
		if err := Validate(watcher.GetMap()); err != nil {
			t.Fatal(err)
		}
	})
}
