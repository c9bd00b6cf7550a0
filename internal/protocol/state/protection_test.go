package state

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestScheduledSnapshotCountsOnlyWhatItRetains(t *testing.T) {
	for _, row := range []struct {
		name          string
		uid           uint32
		expectedBytes int64
	}{{"first", 0, 0}, {"first", 1000, 7}, {"renamed", 0, 100}} {
		seal := &pb.Seal{Size: 100, Uid: row.uid, Scheduled: &pb.ScheduledSnapshot{Name: []byte("first"), RetainedBytes: 7}}
		root := &pb.Inode{Id: fragment.NewSealedRootID(1, 0, 1), Links: []*pb.ParentLink{{Directory: fragment.RootID, Name: []byte(row.name)}}, Seal: seal}
		if actual := measureInode(Encode(root)).totals.ByteCount; actual != row.expectedBytes {
			t.Errorf("%+v counts %d bytes", row, actual)
		}
	}
}
