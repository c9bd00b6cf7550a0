package sitemap

import (
	"testing"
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
