package shard

import (
	"cmp"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A mount has a pb.OrphanHold on each orphan that it has created without a name, has unlinked while open, or has reported as
// referenced. The row is in the orphan's shard at the mount's site, which answers for the mount while that is silent.
// Invariant: a held orphan is deleted only after the mount has reported no reference, has unmounted, has exited, is evicted,
// or has been silent for maxOrphanOutage. See journal/references.md.

// serveWithHold calls serve for the mutation in request, and returns its reply once the sender holds the orphan that it leaves.
func (registry *holderRegistry) serveWithHold(request *pb.Message, serve func() *pb.Reply) (reply *pb.Reply) {
	mutation := request.GetMutation()
	isUnnamed := mutation.GetCreate().GetIsUnnamed()
	isOpen := mutation.OpenFile != 0 && slices.Contains(fragment.ListAffected(mutation), mutation.OpenFile)
	if !isUnnamed && !isOpen || request.From.Mount == 0 || !registry.IsFormatActive(format.Version5) {
		return serve()
	}
	hold := &pb.OrphanHold{Orphan: mutation.OpenFile, Mount: cmp.Or(mutation.OpenFileMount, mutation.Mount), Certificate: registry.config.GetMountCertificate(mutation.Mount)}
	if isUnnamed {
		if reply = serve(); reply.GetCreated() != 0 {
			hold.Orphan = reply.Created
			registry.requestHold(hold)
		}
		return reply
	}
	registry.scheduler.RunAll(2, func(index int) {
		if index == 0 {
			registry.requestHold(hold)
		} else {
			reply = serve()
		}
	})
	return reply
}

// requestHold gives up on a shard without a leader. The mount's next report then adds the hold.
func (registry *holderRegistry) requestHold(hold *pb.OrphanHold) {
	if registry.isValidID(hold.Orphan) {
		registry.serveHoldOrphan(hold)
	} else if fragment.GetShard(hold.Orphan) < registry.config.ShardCount {
		registry.rpc.callShard(registry.getLocalAddress(hold.Orphan), &pb.Message{Body: &pb.Message_HoldOrphan{HoldOrphan: hold}})
	}
}

func (registry *holderRegistry) serveHoldOrphan(hold *pb.OrphanHold) *pb.Reply {
	if registry.isValidID(hold.GetOrphan()) {
		registry.changeHolds(&pb.ChangeOrphanHolds{Added: []*pb.OrphanHold{hold}})
	}
	return new(pb.Reply)
}

func (registry *holderRegistry) changeHolds(change *pb.ChangeOrphanHolds) {
	if change.SizeVT() > 0 && registry.IsFormatActive(format.Version5) {
		registry.proposeCommand(&pb.Command{Kind: &pb.Command_ChangeOrphanHolds{ChangeOrphanHolds: change}})
	}
}

// isHoldInEffect does not apply to a mount that has just reported its references.
func (registry *holderRegistry) isHoldInEffect(hold *pb.OrphanHold) bool {
	if registry.view.IsRegistered(hold.Mount) {
		return true
	}
	return registry.env.GetWallTime() < registry.view.GetHoldsExpiryTime(hold.Mount) && (hold.Certificate == nil || !registry.config.IsEvicted(hold.Certificate))
}

// referenceReports has the mounts' answers to one FindReferences.
type referenceReports struct {
	// orphans is sorted, and lacks the drafts.
	orphans []uint64
	// holdsByMount has the holds on orphans at the start of the query.
	holdsByMount map[uint64][]*pb.OrphanHold
	hasReported  map[uint64]bool
	// unstored has what the answers change.
	unstored *pb.ChangeOrphanHolds
}

func (registry *holderRegistry) newReferenceReports(query *pb.FindReferences) *referenceReports {
	orphans := slices.DeleteFunc(slices.Sorted(slices.Values(query.GetOrphans())), func(id uint64) bool { return slices.Contains(query.Drafts, id) })
	reports := &referenceReports{orphans: orphans, holdsByMount: map[uint64][]*pb.OrphanHold{}, hasReported: map[uint64]bool{}, unstored: new(pb.ChangeOrphanHolds)}
	for _, hold := range registry.listHolds(orphans) {
		reports.holdsByMount[hold.Mount] = append(reports.holdsByMount[hold.Mount], hold)
	}
	return reports
}

// listHolds takes sorted orphans.
func (registry *holderRegistry) listHolds(orphans []uint64) []*pb.OrphanHold {
	if len(orphans) == 0 {
		return nil
	}
	return slices.DeleteFunc(registry.view.ListOrphanHolds(orphans[0], orphans[len(orphans)-1]), func(hold *pb.OrphanHold) bool {
		_, isListed := slices.BinarySearch(orphans, hold.Orphan)
		return !isListed
	})
}

func (registry *holderRegistry) addReport(reports *referenceReports, mount uint64, referenced []uint64) {
	reports.hasReported[mount] = true
	referenced = slices.Compact(slices.Sorted(slices.Values(referenced)))
	isHeld := make([]bool, len(referenced))
	for _, hold := range reports.holdsByMount[mount] {
		if index, isReferenced := slices.BinarySearch(referenced, hold.Orphan); isReferenced {
			isHeld[index] = true
		} else {
			reports.unstored.Removed = append(reports.unstored.Removed, hold)
		}
	}
	for index, id := range referenced {
		if _, isQueried := slices.BinarySearch(reports.orphans, id); isQueried && !isHeld[index] {
			reports.unstored.Added = append(reports.unstored.Added, &pb.OrphanHold{Orphan: id, Mount: mount, Certificate: registry.config.GetMountCertificate(mount)})
		}
	}
}

func (registry *holderRegistry) storeReports(reports *referenceReports) {
	for added := range slices.Chunk(reports.unstored.Added, maxReferenceQueryLength) {
		registry.changeHolds(&pb.ChangeOrphanHolds{Added: added})
	}
	registry.removeHolds(reports.unstored.Removed)
	reports.unstored = new(pb.ChangeOrphanHolds)
}

func (registry *holderRegistry) removeHolds(holds []*pb.OrphanHold) {
	for removed := range slices.Chunk(holds, maxReferenceQueryLength) {
		registry.changeHolds(&pb.ChangeOrphanHolds{Removed: removed})
	}
}

// listHeldOrphans returns those of the queried orphans that a mount holds which has not reported.
func (registry *holderRegistry) listHeldOrphans(reports *referenceReports) (held []uint64) {
	for _, hold := range registry.listHolds(reports.orphans) {
		if !reports.hasReported[hold.Mount] && registry.isHoldInEffect(hold) {
			held = append(held, hold.Orphan)
		}
	}
	return slices.Compact(held)
}
