package holder

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A program that stats the files of a listing walks through their directory for each. While that directory changes, each
// walk would take three requests. So a mount leases the path of the directory that it has listed last, as a peer shard does.

const (
	// pathRefreshInterval separates the walks that ask the shard although a path lease answers them. They bring the whole lease back.
	pathRefreshInterval = 500 * time.Millisecond
	// Any other read of the directory does that too, so a refresh also needs minRefreshWalkCount walks without one. A save has 12.
	minRefreshWalkCount = 32
)

// peekPath answers a walk without a name from a path lease. The view has no expiry, because no recall names the directory.
func (shard *shard) peekPath(directory uint64, query Query) (view View, isCached bool) {
	if !query.IsWalk || query.List || query.Name != "" || !fragment.HasParts(directory) || shard.session.isClosed.Load() {
		return View{}, false
	}
	now := shard.env.Now()
	shard.mutex.Lock()
	view.Inode, view.OwnerSite = shard.cache.GetPath(directory, now)
	// During the session's own mutations, the whole lease answers after a wait.
	isCached = view.Inode != nil && !shard.isKeptLocked(directory, now) &&
		(shard.cache.CountWalk(directory) < minRefreshWalkCount || !shard.cache.TakeRefresh(directory, now, pathRefreshInterval))
	shard.mutex.Unlock()
	if !isCached {
		return View{}, false
	}
	view.IsPathOnly = true
	shard.advanceTimes(&view)
	return view, true
}

// ProvesEntry reports whether the session has only a path lease on directory, and a lease on the child of entry that has its link.
func (session *Session) ProvesEntry(directory uint64, entry *pb.Entry) bool {
	name := string(entry.Name)
	if !fragment.HasParts(directory) || session.unsettled.blocksQuery(directory, Query{Name: name}) {
		return false
	}
	shard, now := session.getShard(directory), session.env.Now()
	shard.mutex.Lock()
	path, _ := shard.cache.GetPath(directory, now)
	_, _, expiry := shard.cache.GetKeptInode(directory, now)
	shard.mutex.Unlock()
	return path != nil && expiry == 0 && session.hasLink(entry.Child, Link{directory, name}, now)
}
