package sitemap

import (
	"cmp"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestLearnerThatBlocksPutsIsCancelled(t *testing.T) {
	dead := NodeReport{SilentFor: testReplacementTimeout}
	assigned := Plan(BuildInitial(buildConfig(4, 1), 1), map[uint32]NodeReport{1: dead}, testReplacementTimeout)
	if assigned.ExtentSets[0].Learner != 4 {
		t.Fatalf("the extent set is %v, expected the learner 4", assigned.ExtentSets[0])
	}
	silent := Plan(assigned, map[uint32]NodeReport{1: dead, 4: {SilentFor: LivenessTimeout}}, testReplacementTimeout)
	if silent == nil || silent.ExtentSets[0].Learner != 0 {
		t.Errorf("with a silent learner the next map is %v, expected no extent learner", silent)
	}
	full := Plan(assigned, map[uint32]NodeReport{1: dead, 4: {IsFull: true}}, testReplacementTimeout)
	if full == nil || full.ExtentSets[0].Learner != 0 {
		t.Errorf("with a full learner the next map is %v, expected no extent learner", full)
	}
}

func TestFullLearnerGivesWayToNodeWithSpace(t *testing.T) {
	reports := map[uint32]NodeReport{1: {SilentFor: testReplacementTimeout}}
	assigned := Plan(BuildInitial(buildConfig(5, 1), 1), reports, testReplacementTimeout)
	first := assigned.Shards[0].Learner
	reports[first] = NodeReport{IsFull: true}
	if next := Plan(assigned, reports, testReplacementTimeout); next == nil || next.Shards[0].Learner == first || next.Shards[0].Learner == 0 {
		t.Errorf("the next map is %v, expected another learner than %d", next, first)
	}
}

func TestOneUncopiedVoterWithAllExtentsStandsForBoth(t *testing.T) {
	dead := NodeReport{SilentFor: testReplacementTimeout}
	siteMap := BuildInitial(buildConfig(5, 1), 1)
	planSet := func(reports map[uint32]NodeReport) *pb.ReplicaSet {
		siteMap = cmp.Or(Plan(siteMap, reports, testReplacementTimeout), siteMap)
		return siteMap.ExtentSets[0]
	}
	for range 2 {
		if set := planSet(map[uint32]NodeReport{1: dead, 2: {SilentFor: LivenessTimeout}}); set.Learner == 0 || len(set.UncopiedVoters) > 0 {
			t.Fatalf("with one dead voter the extent set is %v, expected a learner and no uncopied voter", set)
		}
	}
	listed := planSet(map[uint32]NodeReport{1: dead, 2: dead})
	reassigned := planSet(map[uint32]NodeReport{1: dead, 2: dead, listed.Learner: {SilentFor: LivenessTimeout}})
	reportPut := func(version uint64) *pb.ReplicaSet {
		return planSet(map[uint32]NodeReport{1: {ReadyLearners: []*pb.ReadyLearner{{IsExtentSet: true, UncopiedVersion: version, HasAllExtents: true}}}, 2: dead})
	}
	if set := reportPut(listed.UncopiedVersion); len(set.UncopiedVoters) != 2 {
		t.Errorf("after a report from before the learner the extent set is %v, expected two uncopied voters", set)
	}
	if set := reportPut(reassigned.UncopiedVersion); len(set.UncopiedVoters) != 0 {
		t.Errorf("after a current report the extent set is %v, expected no uncopied voter", set)
	}
}
