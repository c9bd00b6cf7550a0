package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	orphanScanInterval = 2 * time.Second
	// referenceQueryInterval is the pause after all mounts were asked about orphans.
	referenceQueryInterval = 3 * time.Second
	// maxTrackedOrphans bounds lastUse. Further orphans wait until these are deleted.
	maxTrackedOrphans = 1 << 18
	// maxOrphanOutage is how long a site that is cut off can keep unlinked files open.
	maxOrphanOutage = 24 * time.Hour
)

// orphanTracker decides when to ask whether an unlinked fragment is still referenced. All mounts are asked
// about one that nobody has read for fragment.OrphanTimeout, which covers a call between its lookup and its open.
type orphanTracker struct {
	lastUse map[uint64]clock.Instant
	// private has files that only the local mount which created them has ever read. Only that
	// mount is asked, and after one scan, so saving by rename frees the previous version early.
	private *simplelru.LRU[uint64, uint64]
	// purging has the files that a command in flight deletes. Reads of them wait for it.
	purging counterMap
}

func newOrphanTracker() orphanTracker {
	return orphanTracker{lastUse: map[uint64]clock.Instant{}, private: newLRU[uint64, uint64](maxRecentCount), purging: counterMap{}}
}

func (tracker *orphanTracker) forgetFragment(id uint64) {
	delete(tracker.lastUse, id)
	tracker.private.Remove(id)
}

// recordRead records that mount, or its site, may open the owned fragment inode.
func (leader *Leader) recordRead(inode *pb.Inode, mount uint64) {
	if creator, found := leader.orphans.private.Peek(inode.Id); found && creator != mount {
		leader.orphans.private.Remove(inode.Id)
	}
	if _, isTracked := leader.orphans.lastUse[inode.Id]; isTracked {
		leader.orphans.lastUse[inode.Id] = leader.env.Now()
	}
}

// canReachAllSites reports whether every site that may have references can be asked.
func (leader *Leader) canReachAllSites() bool {
	return !slices.ContainsFunc(leader.peers, func(peer *peer) bool {
		return leader.isSuspect(peer.site) && leader.getSilence(peer.site) < maxOrphanOutage
	})
}

// findIdleOrphan reports whether the orphan id has been unread for long enough. creator is 0 unless it is private.
func (leader *Leader) findIdleOrphan(id uint64) (creator uint64, isIdle bool) {
	lastUse, isTracked := leader.orphans.lastUse[id]
	timeout := fragment.OrphanTimeout
	if creator, _ = leader.orphans.private.Peek(id); creator != 0 {
		timeout = orphanScanInterval
	}
	return creator, isTracked && leader.env.Now().Sub(lastUse) >= timeout && state.FindLeaseConflict(leader.view.GetIntents(id)) == nil
}

func (leader *Leader) collectOrphans() {
	byCreator, isListed := map[uint64][]uint64{}, map[uint64]bool{}
	scanBatches(leader.view.ListOrphans, func(ids []uint64) {
		for _, id := range ids {
			if fragment.IsDirectory(id) {
				isListed[id] = true
			}
			if _, isTracked := leader.orphans.lastUse[id]; !isTracked && len(leader.orphans.lastUse) < maxTrackedOrphans {
				leader.orphans.lastUse[id] = leader.env.Now()
			} else if creator, isIdle := leader.findIdleOrphan(id); isIdle {
				byCreator[creator] = append(byCreator[creator], id)
			}
		}
		leader.scheduler.Yield()
	})
	// A draft that was published is no orphan any more.
	maps.DeleteFunc(leader.orphans.lastUse, func(id uint64, _ clock.Instant) bool { return fragment.IsDirectory(id) && !isListed[id] })
	for _, creator := range slices.Sorted(maps.Keys(byCreator)) {
		leader.startExclusive(lockKey{lockPurgeOrphans, creator, 0}, func() { leader.purgeUnreferenced(byCreator[creator], creator) })
	}
	leader.scheduler.Sleep(orphanScanInterval)
}

// purgeUnreferenced deletes those of orphans that creator or, if that is 0, any mount no longer refers to.
func (leader *Leader) purgeUnreferenced(orphans []uint64, creator uint64) {
	for queried := range slices.Chunk(orphans, maxReferenceQueryLength) {
		var unreferenced []uint64
		if creator != 0 {
			unreferenced = subtractReferences(queried, leader.askMounts([]uint64{creator}, queried))
		} else if leader.canReachAllSites() {
			unreferenced = leader.removeReferenced(queried)
		}
		for batch := range slices.Chunk(unreferenced, scanBatchSize) {
			leader.purgeOrphans(leader.unlinkOrphanedTrees(batch), creator)
		}
	}
	if creator == 0 {
		leader.scheduler.Sleep(referenceQueryInterval)
	}
}

// purgeOrphans leaves out the orphans that were read, or have begun to move, since their references were checked.
func (leader *Leader) purgeOrphans(orphans []uint64, askedCreator uint64) {
	var operations []*pb.Operation
	var holders []uint64
	for _, id := range orphans {
		if creator, isIdle := leader.findIdleOrphan(id); isIdle && creator == askedCreator && leader.moves[id] == nil {
			operations = append(operations, &pb.Operation{Fragment: id, Kind: &pb.Operation_Purge{Purge: new(pb.Purge)}})
			defer leader.orphans.purging.markFragment(id)()
			if fragment.IsSealed(id) {
				holders = append(holders, id)
			}
		}
	}
	if len(operations) > 0 {
		leader.executeOwn(operations...)
	}
	for _, operation := range operations {
		leader.orphans.forgetFragment(operation.Fragment)
	}
	for _, holder := range leader.view.ListUnowned(holders) {
		leader.announceDeletion(holder)
	}
}
