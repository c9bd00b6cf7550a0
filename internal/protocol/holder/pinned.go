package holder

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// PeekPinned answers query from the lease on a path pin, which a shard grants while the directory's
// owner is cut off. Every path walk of the site would otherwise ask the shards of the top directories.
// The view has no expiry, because a recall of the pin or of the child does not name the directory.
func (session *Session) PeekPinned(directory uint64, query Query) (view View, isCached bool) {
	if !fragment.IsDirectory(directory) || query.List || session.unsettled.blocksQuery(directory, query) {
		return View{}, false
	}
	shard, now := session.getShard(directory), session.env.Now()
	view.IsPinned = true
	shard.mutex.Lock()
	view.Inode, view.OwnerSite = shard.cache.GetPin(directory, now)
	view.Entry = shard.cache.GetLastPinnedEntry(directory, query.Name, now)
	shard.mutex.Unlock()
	if view.Inode == nil || session.isClosed.Load() {
		return View{}, false
	}
	if query.Name == "" {
		return view, true
	}
	return view, view.Entry != nil && session.hasLink(view.Entry.Child, Link{directory, query.Name}, now)
}

func (session *Session) hasLink(child uint64, link Link, now clock.Instant) bool {
	shard := session.getShard(child)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.cache.HasLink(child, link.Directory, link.Name, now)
}
