package shard

import (
	"maps"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// orphanTracker decides when to ask whether an unlinked fragment is still referenced. All mounts are asked
// about one that nobody has read for fragment.OrphanTimeout, which covers a call between its lookup and its open.
type orphanTracker struct {
	*termContext

	lastUse map[uint64]clock.Instant
	// private has files that only the local mount which created them has ever read. Only that
	// mount is asked, and after one scan, so saving by rename frees the previous version early.
	private *simplelru.LRU[uint64, uint64]
	// purging has the files that a command in flight deletes. Reads of them wait for it.
	purging counterMap
}

func newOrphanTracker(term *termContext) *orphanTracker {
	return &orphanTracker{
		termContext: term,
		lastUse:     map[uint64]clock.Instant{}, private: newLRU[uint64, uint64](maxRecentCount), purging: counterMap{},
	}
}

func (tracker *orphanTracker) forgetFragment(id uint64) {
	delete(tracker.lastUse, id)
	tracker.private.Remove(id)
}

// recordRead records that mount, or its site, may open the owned fragment inode.
func (tracker *orphanTracker) recordRead(inode *pb.Inode, mount uint64) {
	if creator, found := tracker.private.Peek(inode.Id); found && creator != mount {
		tracker.private.Remove(inode.Id)
	}
	if _, isTracked := tracker.lastUse[inode.Id]; isTracked {
		tracker.lastUse[inode.Id] = tracker.env.Now()
	}
}

// findIdleOrphan reports whether the orphan id has been unread for long enough. creator is 0 unless it is private.
func (tracker *orphanTracker) findIdleOrphan(id uint64) (creator uint64, isIdle bool) {
	lastUse, isTracked := tracker.lastUse[id]
	timeout := fragment.OrphanTimeout
	if creator, _ = tracker.private.Peek(id); creator != 0 {
		timeout = orphanScanInterval
	}
	return creator, isTracked && tracker.env.Now().Sub(lastUse) >= timeout && state.FindLeaseConflict(tracker.view.GetIntents(id)) == nil
}

// recordCreation records that only the local mount has read the new file.
func (tracker *orphanTracker) recordCreation(file, mount uint64) { tracker.private.Add(file, mount) }

// startTracking reports whether the orphan id is new, and its idle time starts now.
func (tracker *orphanTracker) startTracking(id uint64) bool {
	if _, isTracked := tracker.lastUse[id]; isTracked || len(tracker.lastUse) >= maxTrackedOrphans {
		return false
	}
	tracker.lastUse[id] = tracker.env.Now()
	return true
}

func (tracker *orphanTracker) markIdle(id uint64) {
	tracker.lastUse[id] = tracker.env.Now().Add(-fragment.OrphanTimeout)
}

// retainOrphans stops tracking the fragments that isOrphan lacks.
func (tracker *orphanTracker) retainOrphans(isOrphan map[uint64]bool) {
	maps.DeleteFunc(tracker.lastUse, func(id uint64, _ clock.Instant) bool { return !isOrphan[id] })
}

func (tracker *orphanTracker) markPurging(id uint64) (unmark func()) {
	return tracker.purging.markFragment(id)
}

func (tracker *orphanTracker) isPurging(id uint64) bool { return tracker.purging[id] > 0 }
