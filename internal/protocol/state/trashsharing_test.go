package state

import (
	"bytes"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestTrashEntryKeepsInlineContentWithoutACopy(t *testing.T) {
	saved := []byte("the saved content")
	commitContent := func(file *writtenFile, content []byte) {
		expectCode(t, file.applyOperations(makeCommit(file.id, &pb.ContentChange{InlineContent: content, Size: uint64(len(content))})), pb.Code_CODE_OK)
	}
	purgeFile := func(file *writtenFile) {
		expectCode(t, file.executeOperations(nil, &pb.Operation{Fragment: file.id, Kind: &pb.Operation_Purge{Purge: new(pb.Purge)}}), pb.Code_CODE_OK)
	}
	for name, test := range map[string]struct {
		isOldCommand bool
		changeFile   func(*writtenFile)
		// The counts are those of the rows with the saved content, before and after the discard of the entry.
		keptCount, discardedCount int
	}{
		"open":        {changeFile: func(*writtenFile) {}, keptCount: 1, discardedCount: 1},
		"old command": {isOldCommand: true, changeFile: func(*writtenFile) {}, keptCount: 2, discardedCount: 1},
		"purged":      {changeFile: purgeFile, keptCount: 1},
		"overwritten": {changeFile: func(file *writtenFile) { commitContent(file, []byte("other")); purgeFile(file) }, keptCount: 1},
		"emptied":     {changeFile: func(file *writtenFile) { commitContent(file, nil) }, keptCount: 1},
		"released": {changeFile: func(file *writtenFile) {
			file.releaseFragment(2, &pb.ReleaseCandidate{Fragment: file.id, Epoch: 1, SilentMounts: []uint64{file.GetHeader(file.id).Writer.Mount}})
		}, keptCount: 2, discardedCount: 1}, // The outbox has one of the rows.
	} {
		t.Run(name, func(t *testing.T) {
			file := newWrittenFile(false)
			expectRowCount := func(expected int) {
				t.Helper()
				rowCount := 0
				file.rows.Scan(nil, nil, func(_, value []byte) bool {
					rowCount += bytes.Count(value, saved)
					return true
				})
				if rowCount != expected {
					t.Errorf("%d rows have the saved content, expected %d", rowCount, expected)
				}
			}
			commitContent(file, saved)
			removal := file.buildCommand(&pb.Operation{Fragment: file.id, Kind: &pb.Operation_ChangeLink{
				ChangeLink: &pb.ChangeLink{Removed: &pb.ParentLink{Directory: fragment.RootID, Name: []byte("f")}},
			}})
			removal.GetExecute().Origin.TrashRetentionNs, removal.GetExecute().Origin.SharesTrashContent = 1, !test.isOldCommand
			expectCode(t, file.applyCommand(removal), pb.Code_CODE_OK)
			test.changeFile(file)
			if actual := file.GetTrashContent(1).InlineContent; !bytes.Equal(actual, saved) {
				t.Errorf("the entry has the content %q, expected %q", actual, saved)
			}
			expectRowCount(test.keptCount)
			file.applyCommand(&pb.Command{Kind: &pb.Command_DiscardTrash{DiscardTrash: &pb.DiscardTrash{Numbers: []uint64{1}}}})
			expectRowCount(test.discardedCount)
		})
	}
}
