package fsck

import (
	"encoding/binary"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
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

// removeIntoTrash gives each of files inline content of the largest length, and leaves that only in the trash.
func (fake *fakeCluster) removeIntoTrash(files []uint64) {
	content := make([]byte, fragment.MaxInlineLength)
	for index, file := range files {
		fake.editInode(file, func(inode *pb.Inode) { inode.Slices = nil })
		fake.executeOperations(&pb.Operation{Fragment: file, Kind: &pb.Operation_WriteThrough{WriteThrough: &pb.WriteThrough{Data: content}}})
		fake.applyCommand(1, &pb.Command{Kind: &pb.Command_Execute{Execute: &pb.Execute{
			Origin:     &pb.Origin{Mount: 1, Sequence: uint64(index + 1), Floor: uint64(index + 1), TrashRetentionNs: 1, SharesTrashContent: true},
			Operations: state.PlanBatchedChange(&pb.BatchedChange{Fragment: file, Kind: &pb.BatchedChange_Removed{Removed: state.NewView(fake.stores[1]).GetHeader(file).Links[0]}}),
		}}})
		fake.executeOperations(&pb.Operation{Fragment: file, Kind: &pb.Operation_Purge{Purge: new(pb.Purge)}})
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
		"inline content in several pages": {2200, func(fake *fakeCluster) {
			fake.removeIntoTrash(fake.files[:2199])
			if page := ReadPage(fake.stores[1], &pb.FsckRead{AfterFragment: fake.files[0]}); !page.HasMore || len(page.Records) > 1 {
				fake.t.Errorf("one page has passed all inline content of the trash, and has %d records", len(page.Records))
			}
		}, Report{Fragments: 2, Extents: 1}},
		"inline content without its index": {1, func(fake *fakeCluster) {
			fake.removeIntoTrash(fake.files)
			fake.stores[1].DeletePrefix([]byte{'S'})
		}, Report{Fragments: 1, Corrupt: 1}},
		"missing inline content": {1, func(fake *fakeCluster) {
			fake.removeIntoTrash(fake.files)
			fake.stores[1].DeletePrefix(binary.BigEndian.AppendUint64([]byte{'f'}, fake.files[0]))
		}, Report{Fragments: 1, Corrupt: 1}},
		"unindexed extent": {1, func(fake *fakeCluster) {
			fake.truncateIntoTrash()
			fake.stores[1].DeletePrefix([]byte{'X'})
		}, Report{Fragments: 2, Corrupt: 1}},
	})
}
