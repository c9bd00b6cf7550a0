package sealedtree

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// siteCluster has the sites 1 to 3, and has removed site 4.
type siteCluster struct{ ScheduleCluster }

func (siteCluster) ListSites() []uint32     { return []uint32{1, 2, 3} }
func (siteCluster) GetRemovedSites() uint32 { return 1 << 4 }

func TestExpiryKeepsTheLastSnapshotOfMissingFiles(t *testing.T) {
	const unreadable, unreachable = 1 << pb.OmissionCause_OMISSION_CAUSE_UNREADABLE, 1 << pb.OmissionCause_OMISSION_CAUSE_UNREACHABLE
	// Each snapshot belongs to site 1, and those before the loss have a share at site 4.
	type row struct {
		isAfterLoss, hasCopy bool
		omissionCauses       uint32
		expected             verdict
	}
	rows := []row{
		{hasCopy: true, expected: verdictRemove},
		{hasCopy: true, expected: verdictKeep}, // The last whole one before the loss.
		{hasCopy: true, omissionCauses: unreadable, expected: verdictRemove},
		{hasCopy: true, omissionCauses: unreadable, expected: verdictKeep}, // The last with the files of site 4.
		{omissionCauses: unreadable, expected: verdictRemove},              // It lacks their extents.
		{omissionCauses: unreadable, expected: verdictKeep},
		{hasCopy: true, omissionCauses: unreadable | unreachable, expected: verdictKeep},
		{isAfterLoss: true, hasCopy: true, expected: verdictRemove},
		{isAfterLoss: true, hasCopy: true, expected: verdictKeep}, // The newest complete one.
		{isAfterLoss: true, omissionCauses: unreadable, expected: verdictRemoveIfUncopied},
		{isAfterLoss: true, expected: verdictKeep},
	}
	step := &scheduleStep{cluster: siteCluster{}, policy: &pb.Protection{CopySites: 1 << 2}}
	var expected []verdict
	for _, row := range rows {
		seal := &pb.Seal{Scheduled: &pb.ScheduledSnapshot{RemovedSites: new(uint32(1 << 4)), OmissionCauses: row.omissionCauses}}
		if !row.isAfterLoss {
			seal.Scheduled.RemovedSites, seal.Shares = new(uint32(0)), []*pb.SealShare{{Site: 4}}
		}
		if row.hasCopy {
			seal.CopySites, seal.CompleteSites = 1<<2, 1<<2
		}
		step.own, expected = append(step.own, &scheduledSnapshot{seal: seal, ownerSite: 1}), append(expected, row.expected)
	}
	if actual := step.judgeSnapshots(); !slices.Equal(actual, expected) {
		t.Errorf("the verdicts are %v, expected %v", actual, expected)
	}
}

func TestRetryDelayOfAScheduleGrows(t *testing.T) {
	step := &scheduleStep{Schedule: &Schedule{snapshotErr: errKeepsChanging}, policy: &pb.Protection{IntervalNs: int64(time.Hour)}}
	var actual []time.Duration
	for index := range 7 {
		if index == 6 {
			step.snapshotErr = nil
		}
		actual = append(actual, step.advanceRetryDelay()/time.Second)
	}
	if expected := []time.Duration{5, 10, 20, 40, 60, 60, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the delays in seconds are %d, expected %d", actual, expected)
	}
}
