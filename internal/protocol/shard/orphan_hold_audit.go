package shard

import (
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/protocol/task"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// holdAuditInterval is also the least age of a hold that an audit removes, which lets the removal of its name finish.
const holdAuditInterval = 15 * time.Second

// holdAuditor removes the holds that no report will: those of ended mounts, and those on fragments that have a name or are deleted.
type holdAuditor struct {
	*termContext
	locator  *locator
	registry *holderRegistry

	lock      task.Mutex
	nextAudit clock.Instant
	// seenIndex is the highest OrphanHold.index that an earlier audit has found.
	seenIndex uint64
}

func (auditor *holdAuditor) startAudit() {
	if auditor.env.Now() >= auditor.nextAudit {
		auditor.lock.TryGo(auditor.scheduler, auditor.auditHolds)
	}
}

func (auditor *holdAuditor) auditHolds() {
	var obsolete, unchecked []*pb.OrphanHold
	hasHolds, agedIndex := map[uint64]bool{}, auditor.seenIndex
	for _, hold := range auditor.view.ListOrphanHolds(0, math.MaxUint64) {
		hasHolds[hold.Mount], auditor.seenIndex = true, max(auditor.seenIndex, hold.Index)
		switch {
		case hold.Index > agedIndex:
		case auditor.registry.isHoldInEffect(hold):
			unchecked = append(unchecked, hold)
		default:
			obsolete = append(obsolete, hold)
		}
	}
	released := slices.DeleteFunc(auditor.view.ListSilentMounts(), func(mount uint64) bool { return hasHolds[mount] })
	auditor.registry.changeHolds(&pb.ChangeOrphanHolds{ReleasedMounts: released})
	for batch := range slices.Chunk(unchecked, scanBatchSize) {
		obsolete = append(obsolete, auditor.listNeedlessHolds(batch)...)
		auditor.scheduler.Yield()
	}
	auditor.registry.removeHolds(obsolete)
	auditor.nextAudit = auditor.env.Now().Add(holdAuditInterval)
}

// listNeedlessHolds returns those of holds whose fragments have a name, or no longer exist. It asks each other owner once.
func (auditor *holdAuditor) listNeedlessHolds(holds []*pb.OrphanHold) []*pb.OrphanHold {
	isNeedless := map[uint64]bool{}
	var remote []uint64
	for _, hold := range holds {
		if inode := auditor.view.GetHeader(hold.Orphan); inode != nil {
			isNeedless[inode.Id] = auditor.hasLastingName(inode)
		} else {
			remote = append(remote, hold.Orphan)
		}
	}
	for len(remote) > 0 {
		reply, _ := auditor.locator.callOwner(&pb.Message{
			Class: pb.Class_CLASS_MIGRATION, Fragment: remote[0], Body: &pb.Message_Inspect{Inspect: &pb.Inspect{Fragments: remote}},
		})
		isNeedless[remote[0]] = reply.Code == pb.Code_CODE_GONE
		for _, grant := range reply.Grants {
			isNeedless[grant.Inode.Id] = !state.IsOrphan(grant.Inode)
		}
		if reply.Code == pb.Code_CODE_UNREACHABLE {
			break
		}
		remote = slices.DeleteFunc(slices.Clone(remote), func(id uint64) bool {
			_, isAnswered := isNeedless[id]
			return isAnswered
		})
	}
	return slices.DeleteFunc(slices.Clone(holds), func(hold *pb.OrphanHold) bool { return !isNeedless[hold.Orphan] })
}

// hasLastingName is false while a transaction may remove the name of the owned inode.
func (auditor *holdAuditor) hasLastingName(inode *pb.Inode) bool {
	return !state.IsOrphan(inode) && len(auditor.view.GetIntents(inode.Id)) == 0
}
