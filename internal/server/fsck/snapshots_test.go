package fsck

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRepairNamesASnapshotOfFormat4(t *testing.T) {
	var list damageList
	for index, row := range []struct {
		removedSites *uint32
		expected     reportLabel
	}{{nil, labelFormat4}, {new(uint32(1 << 2)), labelFormat4}, {new(uint32(0)), labelPreLoss}} {
		list.addIfPreLossSnapshot(&pb.FsckRecord{
			Fragment: fragment.NewSealedRootID(1, 0, 1), Links: []*pb.ParentLink{{Directory: fragment.RootID, Name: []byte("snapshot")}},
			Seal: &pb.Seal{Scheduled: &pb.ScheduledSnapshot{Order: int64(index), RemovedSites: row.removedSites}},
		}, 1<<2)
		if actual := classifyPreLossSnapshots(list.scheduledSnapshots); len(actual) != 1 || len(actual[row.expected]) != 1 {
			t.Errorf("with %d snapshots, the report is %v, expected one %q", index+1, actual, row.expected)
		}
	}
}
