package fsck

import (
	"context"
	"fmt"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// RepairReport has sorted paths within the file system. A path starts with a fragment's ID if its ancestors are unknown.
type RepairReport struct {
	// Lost has the freed names. Each stands for all that was below it too.
	Lost []string `json:"lost"`
	// Restored has the sealed trees that exist again, from their copies.
	Restored []string `json:"restored"`
	// Rebuilt has the lost directories that exist again, with only the entries whose children have survived.
	Rebuilt []string `json:"rebuilt"`
	// Reclaimed has what was taken back from a handoff to a removed site. Changes at that site are lost.
	Reclaimed []string `json:"reclaimed"`
	// Undone has the names of the aborted transactions that a removed site may have committed.
	Undone []string `json:"undone"`
	// Relinked has the new names of fragments that had survived without one.
	Relinked []string `json:"relinked"`
	// Incomplete has the files and sealed trees with extents that only a removed site had. Reads of those give EIO.
	Incomplete []string `json:"incomplete"`
	// PreLossSnapshots has, for each protected tree and removal of sites, the last scheduled snapshot before it that is whole.
	PreLossSnapshots []string `json:"pre_loss_snapshots"`
	// PartialSnapshots has the later ones before that removal that omit names, and may have later saves.
	PartialSnapshots []string `json:"partial_snapshots"`
	// Format4Snapshots replaces PreLossSnapshots for a tree with no later whole snapshot before the removal. These record no removals.
	Format4Snapshots []string `json:"format_4_snapshots"`
}

// reportLabel starts the lines of Recovery.Output for one field of RepairReport.
type reportLabel string

const (
	labelLost       reportLabel = "lost"
	labelRestored   reportLabel = "restored from its copy"
	labelRebuilt    reportLabel = "rebuilt without its lost entries"
	labelReclaimed  reportLabel = "recovered as it was before its handoff"
	labelUndone     reportLabel = "last change may be undone"
	labelRelinked   reportLabel = "named again"
	labelIncomplete reportLabel = "incomplete"
	labelPreLoss    reportLabel = "last whole snapshot before the loss"
	labelFormat4    reportLabel = "last snapshot of format 4; check that its time is before the loss"
	labelPartial    reportLabel = "later snapshot with omissions"
)

type reportLine struct {
	label reportLabel
	path  string
}

// GetReport returns what the recovery has written to Output so far.
func (recovery *Recovery) GetReport() *RepairReport {
	listPaths := func(label reportLabel) []string {
		paths := []string{}
		for line := range recovery.isReported {
			if line.label == label {
				paths = append(paths, line.path)
			}
		}
		slices.Sort(paths)
		return paths
	}
	return &RepairReport{
		Lost: listPaths(labelLost), Restored: listPaths(labelRestored), Rebuilt: listPaths(labelRebuilt), Reclaimed: listPaths(labelReclaimed),
		Undone: listPaths(labelUndone), Relinked: listPaths(labelRelinked), Incomplete: listPaths(labelIncomplete),
		PreLossSnapshots: listPaths(labelPreLoss), PartialSnapshots: listPaths(labelPartial), Format4Snapshots: listPaths(labelFormat4),
	}
}

// reportPaths writes the path of each of names once. It must succeed before they are changed, because a repetition
// of the recovery would not find them again. plannedLinks has the links of the fragments that are about to be restored.
func (recovery *Recovery) reportPaths(ctx context.Context, label reportLabel, names []lookupKey, plannedLinks map[uint64]*pb.ParentLink) error {
	tree, err := recovery.readAncestry(ctx, names, plannedLinks)
	if err != nil {
		return err
	}
	paths := make([]string, len(names))
	for index, name := range names {
		paths[index] = tree.formatPath(name)
	}
	for _, path := range slices.Sorted(slices.Values(paths)) {
		if line := (reportLine{label, path}); !recovery.isReported[line] {
			if _, err := fmt.Fprintf(recovery.Output, "%s: %q\n", label, path); err != nil {
				return fmt.Errorf("write the report: %w", err)
			}
			recovery.isReported[line] = true
		}
	}
	return nil
}
