package shard

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/state"
)

const (
	orphanScanInterval = 2 * time.Second
	// maxTrackedOrphans bounds lastUse. Further orphans wait until these are deleted.
	maxTrackedOrphans = 1 << 18
	// maxOrphanOutage is how long a site that is cut off can keep unlinked files open.
	maxOrphanOutage = 24 * time.Hour
)

// orphanTracker decides when an unlinked fragment can no longer be open. A mount reads each open
// orphan periodically, so one that nobody has read for fragment.OrphanTimeout is closed.
type orphanTracker struct {
	lastUse map[uint64]clock.Instant
	// private has files that only the local mount which created them has ever read.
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

// noticeRead records that mount, or its site, may open the owned fragment inode.
func (leader *Leader) noticeRead(inode *pb.Inode, mount uint64) {
	if creator, found := leader.orphans.private.Peek(inode.Id); found && creator != mount {
		leader.orphans.private.Remove(inode.Id)
	}
	if _, isTracked := leader.orphans.lastUse[inode.Id]; isTracked {
		leader.orphans.lastUse[inode.Id] = leader.env.Now()
	}
}

// getPurgeable returns the file that mutation unlinks if nobody can have it open, or 0. Saving by
// rename then frees the previous version before it reaches the disk.
func (leader *Leader) getPurgeable(mutation *pb.Mutation, operations []*pb.Operation) uint64 {
	var file uint64
	if remove := mutation.GetRemove(); remove.GetIsClosed() {
		file = remove.Entry.Child
	} else if rename := mutation.GetRename(); rename.GetIsClosed() && !rename.Exchange {
		file = rename.Target.Child
	}
	isUnlinked := operations[len(operations)-1].Fragment == file // A rename may replace another file than it names.
	if creator, found := leader.orphans.private.Peek(file); !isUnlinked || !found || creator != mutation.Mount || leader.moves[file] != nil {
		return 0
	}
	leader.orphans.private.Remove(file)
	return file
}

// canReachAllMounts reports whether the reads of every site's mounts have been able to arrive for a
// whole fragment.OrphanTimeout.
func (leader *Leader) canReachAllMounts() bool {
	return !slices.ContainsFunc(leader.peers, func(peer *peer) bool {
		isInterrupted := leader.isSuspect(peer.site) || leader.env.Now().Sub(peer.reachableSince) < fragment.OrphanTimeout
		return isInterrupted && leader.getSilence(peer.site) < maxOrphanOutage
	})
}

func (leader *Leader) collectOrphans() {
	scanBatches(leader.view.ListOrphans, func(ids []uint64) {
		var operations []*pb.Operation
		var unmarks []func()
		now, canReach := leader.env.Now(), leader.canReachAllMounts()
		for _, id := range ids {
			lastUse, isTracked := leader.orphans.lastUse[id]
			if !isTracked && len(leader.orphans.lastUse) < maxTrackedOrphans {
				leader.orphans.lastUse[id] = now
			} else if isTracked && canReach && now.Sub(lastUse) > fragment.OrphanTimeout && state.FindLeaseConflict(leader.view.GetIntents(id)) == nil {
				operations = append(operations, &pb.Operation{Fragment: id, Kind: &pb.Operation_Purge{Purge: new(pb.Purge)}})
				unmarks = append(unmarks, leader.orphans.purging.markFragment(id))
			}
		}
		if len(operations) > 0 {
			leader.executeOwn(operations...)
		}
		for index, unmark := range unmarks {
			unmark()
			leader.orphans.forgetFragment(operations[index].Fragment)
		}
	})
	leader.scheduler.Sleep(orphanScanInterval)
}
