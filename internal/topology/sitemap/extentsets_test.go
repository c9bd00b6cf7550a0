package sitemap

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestGroupsLeaveDrainedNodeBeforeItsExtentsAreCopied(t *testing.T) {
	initial := BuildInitial(buildConfig(5, 64), 1)
	siteMap, err := ApplyChange(initial, &pb.MembershipChange{DrainedNode: 1})
	if err != nil {
		t.Fatal(err)
	}
	siteMap = runPlannerWithCopies(t, siteMap, nil, false)
	for shard, set := range siteMap.Shards {
		if HasReplica(set, 1) || set.Learner != 0 {
			t.Errorf("the group of shard %d is %v, expected no learner and no replica on node 1", shard, set)
		}
		if actual, expected := siteMap.ExtentSets[shard].Voters, initial.Shards[shard].Voters; !slices.Equal(actual, expected) {
			t.Errorf("the extent voters of shard %d are %v without a copy, expected %v", shard, actual, expected)
		}
	}
	removal := &pb.MembershipChange{RemovedNode: 1}
	if _, err := ApplyChange(siteMap, removal); err == nil {
		t.Error("node 1 was removed before its extents were copied")
	}
	if _, err := ApplyChange(runPlanner(t, siteMap, nil), removal); err != nil {
		t.Errorf("after the copies: %v", err)
	}
}

func TestMapWithoutExtentSetsKeepsItsCopyInProgress(t *testing.T) {
	siteMap := BuildInitial(buildConfig(4, 1), 1)
	expected := &pb.ReplicaSet{Voters: []uint32{1, 2, 3}, Learner: 4, ReplacedVoter: 2, LearnerVersion: 7}
	siteMap.Version, siteMap.Shards[0] = 9, expected.CloneVT()
	for _, current := range []*pb.SiteMap{siteMap, runPlannerWithCopies(t, siteMap, nil, false)} {
		if actual := GetExtentSet(current, 0); !proto.Equal(actual, expected) {
			t.Errorf("version %d has the extent set %v, expected %v", current.Version, actual, expected)
		}
	}
}

func TestCopyInProgressReplacesVoterThatHasDied(t *testing.T) {
	siteMap, err := ApplyChange(BuildInitial(buildConfig(4, 1), 1), &pb.MembershipChange{DrainedNode: 1})
	if err != nil {
		t.Fatal(err)
	}
	siteMap = runPlannerWithCopies(t, siteMap, nil, false)
	expected := siteMap.ExtentSets[0].CloneVT()
	expected.ReplacedVoter = 2
	if actual := runPlannerWithCopies(t, siteMap, map[uint32]bool{2: true}, false).ExtentSets[0]; !proto.Equal(actual, expected) {
		t.Errorf("the extent set is %v, expected %v", actual, expected)
	}
}

func TestMapWithInvalidExtentSetsIsRefused(t *testing.T) {
	valid := &pb.ReplicaSet{Voters: []uint32{1}}
	for _, sets := range [][]*pb.ReplicaSet{{valid}, {valid, {}}, {valid, {Voters: []uint32{9}}}} {
		siteMap := BuildInitial(buildConfig(3, 2), 1)
		if siteMap.ExtentSets = sets; Validate(siteMap) == nil {
			t.Errorf("the extent sets %v are accepted", sets)
		}
	}
}
