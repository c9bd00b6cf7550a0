package state

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestFenceOfAMappingGuardEndsAllLocks(t *testing.T) {
	const guardingMount, sharingMount = 1, 2
	for _, scenario := range []struct {
		version       format.Version
		guardsMapping bool
		fencedMount   uint64
		expectedCount int
	}{
		{format.Version5, true, guardingMount, 0},
		{format.Version5, true, sharingMount, 1},
		{format.Version5, false, guardingMount, 1},
		{format.Version5 - 1, true, guardingMount, 1},
	} {
		owner := newReplica(1)
		file := owner.executeOperations(&pb.Origin{Site: 1, Mount: guardingMount, Sequence: 1}, makeCreate("file")...).Created
		for mount, lock := range map[uint64]*pb.Lock{
			guardingMount: {Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, GuardsMapping: scenario.guardsMapping},
			sharingMount:  {Type: pb.LockType_LOCK_TYPE_SHARED, Start: 1, End: 1},
		} {
			operation := &pb.Operation{Fragment: file, Kind: &pb.Operation_SetLock{SetLock: lock}}
			expectCode(t, owner.executeOperations(&pb.Origin{Site: 1, Mount: mount, Sequence: 2}, operation), pb.Code_CODE_OK)
		}
		fence := &pb.Operation{Fragment: file, Kind: &pb.Operation_FenceMount{FenceMount: &pb.FenceMount{Mount: scenario.fencedMount}}}
		owner.applyCommand(&pb.Command{Format: scenario.version.Encode(), Kind: &pb.Command_Execute{Execute: &pb.Execute{Operations: []*pb.Operation{fence}}}})
		if locks := owner.GetHeader(file).Locks; len(locks) != scenario.expectedCount {
			t.Errorf("%+v: the locks %v remain", scenario, locks)
		}
	}
}
