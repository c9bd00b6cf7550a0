package fsck

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func (list *damageList) addIfPreLossSnapshot(record *pb.FsckRecord, removedSites uint32) {
	if state.MayPrecedeRemoval(record.Seal.GetScheduled(), removedSites) && isSealedTree(record) && !isIncomplete(record, removedSites) {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.scheduledSnapshots = append(list.scheduledSnapshots, record)
	}
}

func (recovery *Recovery) reportPreLossSnapshots(ctx context.Context, snapshots []*pb.FsckRecord) (err error) {
	namesByLabel := classifyPreLossSnapshots(snapshots)
	for _, label := range []reportLabel{labelPreLoss, labelFormat4, labelPartial} {
		err = errors.Join(err, recovery.reportPaths(ctx, label, namesByLabel[label], nil))
	}
	return err
}

// classifyPreLossSnapshots returns the names of those of snapshots that no later one of the same policy replaces.
func classifyPreLossSnapshots(snapshots []*pb.FsckRecord) map[reportLabel][]lookupKey {
	type policyKey struct {
		source uint64
		uid    uint32
	}
	slices.SortFunc(snapshots, func(a, b *pb.FsckRecord) int {
		return cmp.Or(cmp.Compare(b.Seal.Scheduled.Order, a.Seal.Scheduled.Order), cmp.Compare(b.Fragment, a.Fragment))
	})
	laterGaps := map[policyKey][]state.SnapshotGaps{}
	namesByLabel := map[reportLabel][]lookupKey{}
	for _, snapshot := range snapshots {
		mark := snapshot.Seal.Scheduled
		key, gaps := policyKey{mark.Source, snapshot.Seal.Uid}, state.GetSnapshotGaps(mark)
		if slices.ContainsFunc(laterGaps[key], func(later state.SnapshotGaps) bool { return later.IsWithin(gaps) }) {
			continue
		}
		label := labelPreLoss
		if mark.RemovedSites == nil {
			label = labelFormat4
		} else if mark.OmissionCauses != 0 {
			label = labelPartial
		}
		laterGaps[key], namesByLabel[label] = append(laterGaps[key], gaps), append(namesByLabel[label], makeLinkNames(snapshot.Fragment, snapshot.Links)...)
	}
	return namesByLabel
}
