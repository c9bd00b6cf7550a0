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
	if state.PrecedesRemoval(record.Seal.GetScheduled(), removedSites) && isSealedTree(record) && !isIncomplete(record, removedSites) {
		list.mutex.Lock()
		defer list.mutex.Unlock()
		list.scheduledSnapshots = append(list.scheduledSnapshots, record)
	}
}

// reportPreLossSnapshots lists those of snapshots that no later one of the same policy replaces.
func (recovery *Recovery) reportPreLossSnapshots(ctx context.Context, snapshots []*pb.FsckRecord) error {
	type policyKey struct {
		source uint64
		uid    uint32
	}
	slices.SortFunc(snapshots, func(a, b *pb.FsckRecord) int {
		return cmp.Or(cmp.Compare(b.Seal.Scheduled.Order, a.Seal.Scheduled.Order), cmp.Compare(b.Fragment, a.Fragment))
	})
	laterGaps := map[policyKey][]state.SnapshotGaps{}
	var whole, partial []lookupKey
	for _, snapshot := range snapshots {
		mark := snapshot.Seal.Scheduled
		key, gaps := policyKey{mark.Source, snapshot.Seal.Uid}, state.GetSnapshotGaps(mark)
		if slices.ContainsFunc(laterGaps[key], func(later state.SnapshotGaps) bool { return later.IsWithin(gaps) }) {
			continue
		}
		if laterGaps[key] = append(laterGaps[key], gaps); mark.OmissionCauses == 0 {
			whole = append(whole, makeLinkNames(snapshot.Fragment, snapshot.Links)...)
		} else {
			partial = append(partial, makeLinkNames(snapshot.Fragment, snapshot.Links)...)
		}
	}
	return errors.Join(recovery.reportPaths(ctx, labelPreLoss, whole, nil), recovery.reportPaths(ctx, labelPartial, partial, nil))
}
