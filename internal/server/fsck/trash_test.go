package fsck

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// truncateIntoTrash leaves the extent of each file only in the trash.
func (fake *fakeCluster) truncateIntoTrash() {
	for index, file := range fake.files {
		fake.editInode(file, func(inode *pb.Inode) { inode.Size = 1 })
		fake.applyCommand(1, &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{
			Origin:     &pb.Origin{Mount: 1, Sequence: uint64(index + 1), TrashRetentionNs: 1},
			Operations: []*pb.Operation{{Fragment: file, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Size: new(uint64)}}}},
		}}})
	}
}

func TestTrashFindings(t *testing.T) {
	runFindingTests(t, map[string]findingTest{
		"intact": {2, (*fakeCluster).truncateIntoTrash, Report{Fragments: 3}},
		"freed extents in several pages": {trashPageLength + 1, func(fake *fakeCluster) {
			fake.truncateIntoTrash()
			fake.replicaCounts = &pb.FsckReplicaCounts{Missing: 3}
		}, Report{Fragments: trashPageLength + 2, Corrupt: trashPageLength + 1}},
		"missing replica": {1, func(fake *fakeCluster) {
			fake.truncateIntoTrash()
			fake.replicaCounts = &pb.FsckReplicaCounts{Durable: 2, Missing: 1}
		}, Report{Fragments: 2, UnderReplicated: 1}},
		"discarded during the check": {1, func(fake *fakeCluster) {
			fake.truncateIntoTrash()
			fake.replicaCounts = &pb.FsckReplicaCounts{Missing: 3}
			readCount := 0
			fake.beforeRead = func(site uint32) {
				if site == 1 {
					if readCount++; readCount == 3 { // The scans of the fragments and of the trash precede it.
						fake.applyCommand(1, &pb.Command{Kind: &pb.Command_DiscardTrash{DiscardTrash: &pb.DiscardTrash{Numbers: []uint64{1}}}})
					}
				}
			}
		}, Report{Fragments: 2}},
		"unindexed extent": {1, func(fake *fakeCluster) {
			fake.truncateIntoTrash()
			fake.stores[1].DeletePrefix([]byte{'X'})
		}, Report{Fragments: 2, Corrupt: 1}},
	})
}
