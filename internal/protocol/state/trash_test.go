package state

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestTrashBytesExcludeSharedExtents(t *testing.T) {
	const length, otherFile = 1000, 99
	makeRemoval := func(name string) *pb.Operation {
		return &pb.Operation{Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Removed: &pb.ParentLink{Directory: fragment.RootID, Name: []byte(name)}}}}
	}
	link := &pb.Operation{Kind: &pb.Operation_ChangeLink{ChangeLink: &pb.ChangeLink{Added: &pb.ParentLink{Directory: fragment.RootID, Name: []byte("g")}}}}
	truncation := &pb.Operation{Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Size: new(uint64)}}}
	for name, test := range map[string]struct {
		claimFile, holder, expectedBytes uint64
		operations                       []*pb.Operation
	}{
		"only name":           {expectedBytes: length, operations: []*pb.Operation{makeRemoval("f")}},
		"copy":                {claimFile: otherFile, operations: []*pb.Operation{makeRemoval("f")}},
		"source of a copy":    {holder: otherFile, operations: []*pb.Operation{makeRemoval("f")}},
		"one of two names":    {operations: []*pb.Operation{link, makeRemoval("f")}},
		"both names":          {expectedBytes: length, operations: []*pb.Operation{link, makeRemoval("f"), makeRemoval("g")}},
		"two names truncated": {expectedBytes: length, operations: []*pb.Operation{link, truncation}},
	} {
		t.Run(name, func(t *testing.T) {
			file, extent := newWrittenFile(false), &pb.Extent{Sequence: 1, Length: length, Site: 1, ClaimFile: test.claimFile}
			commit := makeCommit(file.id, &pb.ContentChange{Size: length, Slices: []*pb.Slice{{Length: length, Extent: extent}}})
			commit.GetCommitWrite().Release = true
			expectCode(t, file.applyOperations(commit), pb.Code_CODE_OK)
			if test.holder != 0 {
				references := &pb.ChangeReferences{Added: []*pb.Reference{{Extent: extent, Holder: test.holder}}}
				file.applyCommand(&pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: references}})
			}
			for _, operation := range test.operations {
				operation.Fragment = file.id
				command := file.buildCommand(operation)
				command.GetExecute().Origin.TrashRetentionNs = 1
				expectCode(t, file.applyCommand(command), pb.Code_CODE_OK)
			}
			if actual := file.GetTrashBytes(); actual != test.expectedBytes || file.GetLastTrashNumber() == 0 {
				t.Errorf("%d entries count as %d bytes, expected %d bytes", file.GetLastTrashNumber(), actual, test.expectedBytes)
			}
			file.applyCommand(&pb.Command{Kind: &pb.Command_DiscardTrash{DiscardTrash: &pb.DiscardTrash{Numbers: []uint64{1, 2}}}})
			if actual := file.GetTrashBytes(); actual != 0 {
				t.Errorf("the empty trash counts %d bytes", actual)
			}
		})
	}
}

func TestTrashBytesFollowLaterReferences(t *testing.T) {
	const length, otherFile = 1000, 99
	file, extent := newWrittenFile(false), &pb.Extent{Sequence: 1, Length: length, Site: 1}
	commit := makeCommit(file.id, &pb.ContentChange{Size: length, Slices: []*pb.Slice{{Length: length, Extent: extent}}})
	commit.GetCommitWrite().Release = true
	expectCode(t, file.applyOperations(commit), pb.Code_CODE_OK)
	truncation := file.buildCommand(&pb.Operation{Fragment: file.id, Kind: &pb.Operation_SetAttributes{SetAttributes: &pb.SetAttributes{Size: new(uint64)}}})
	truncation.Format, truncation.GetExecute().Origin.TrashRetentionNs = format.Version5.Encode(), 1
	expectCode(t, file.applyCommand(truncation), pb.Code_CODE_OK)
	extent.ClaimFile = file.id
	changeReferences := func(change *pb.ChangeReferences, expectedBytes uint64) {
		t.Helper()
		file.applyCommand(&pb.Command{Kind: &pb.Command_ChangeReferences{ChangeReferences: change}})
		if actual := file.GetTrashBytes(); actual != expectedBytes {
			t.Errorf("after %v the trash counts %d bytes, expected %d", change, actual, expectedBytes)
		}
	}
	changeReferences(&pb.ChangeReferences{Added: []*pb.Reference{{Extent: extent, Holder: otherFile}}}, 0)
	changeReferences(&pb.ChangeReferences{Added: []*pb.Reference{{Extent: extent, Holder: otherFile + 1}}}, 0)
	changeReferences(&pb.ChangeReferences{Removed: file.ListExtentReferences(extent)[:1]}, 0)
	changeReferences(&pb.ChangeReferences{Removed: file.ListExtentReferences(extent)}, length)
}

func TestEntriesOfHardLinksShareOneContent(t *testing.T) {
	const length, linkCount = 1000, 5
	file, extent := newWrittenFile(false), &pb.Extent{Sequence: 1, Length: length, Site: 1}
	commit := makeCommit(file.id, &pb.ContentChange{Size: length, Slices: []*pb.Slice{{Length: length, Extent: extent}}})
	commit.GetCommitWrite().Release = true
	expectCode(t, file.applyOperations(commit), pb.Code_CODE_OK)
	link := &pb.ParentLink{Directory: fragment.RootID, Name: []byte("g")}
	for range linkCount {
		for _, change := range []*pb.ChangeLink{{Added: link}, {Removed: link}} {
			command := file.buildCommand(&pb.Operation{Fragment: file.id, Kind: &pb.Operation_ChangeLink{ChangeLink: change}})
			command.Format, command.GetExecute().Origin.TrashRetentionNs = format.Version5.Encode(), 1
			expectCode(t, file.applyCommand(command), pb.Code_CODE_OK)
		}
	}
	for number := range uint64(linkCount + 1) {
		expectedCount := int(min(linkCount-number, 1))
		for _, table := range []byte{tableTrashContent, tableLinkedTrash} {
			if actual := len(file.listIDs(table, 0, linkCount)); actual != expectedCount || file.IsInTrash(extent) != (expectedCount == 1) {
				t.Fatalf("after %d discards, table %q has %d rows, expected %d", number, table, actual, expectedCount)
			}
		}
		if number < linkCount && len(file.GetTrashContent(linkCount).Slices) != 1 {
			t.Fatalf("after %d discards, the last entry has lost its slices", number)
		}
		file.applyCommand(&pb.Command{Kind: &pb.Command_DiscardTrash{DiscardTrash: &pb.DiscardTrash{Emptied: []uint64{number + 1}}}})
	}
}
