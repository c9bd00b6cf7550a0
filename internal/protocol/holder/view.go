package holder

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Query selects the parts of a View. The zero Query asks for the inode.
type Query struct {
	// Name asks for that entry of a directory instead of its inode.
	Name string
	// List also asks for all entries of a directory, and Content for the inline content of a file.
	List, Content bool
	// Uncached asks the owner, even if the session or its site has a lease.
	Uncached bool
	// NeedsLease, with Uncached, waits for a lease on a file that other mounts keep changing. Peek then finds it.
	NeedsLease bool
	// RequestsRelease, with NeedsLease, fences no silent writer, and does not delay the next one.
	RequestsRelease bool
	// IsExact keeps a miss from bringing other fragments, and inline content that was not asked for. Under the session's
	// write lease, such a read waits for none of its mutations: they may be waiting for the release of that lease.
	IsExact bool
	// IsWalk, without List, accepts a View with IsPathOnly.
	IsWalk bool
	// IsLocalOnly fails with EAGAIN instead of sending a request to another site.
	IsLocalOnly bool
	// MayOmitSlices accepts an inode with OmittedSliceCount.
	MayOmitSlices bool
	// Thread is the caller, or 0. It affects only what a miss brings.
	Thread uint32
}

// Link is one name of a directory.
type Link struct {
	Directory uint64
	Name      string
}

// View is the state of a fragment at one instant of the call that returned it. Its parts are immutable.
type View struct {
	// Inode and OwnerSite may be unset for a Query with a Name.
	Inode     *pb.Inode
	OwnerSite uint32
	// Entry is nil if the name does not exist.
	Entry   *pb.Entry
	Entries []*pb.Entry
	Content []byte
	// IsPinned means that a path pin answered. Only the permissions and the link of Inode are then current.
	IsPinned bool
	// IsPathOnly is Grant.is_path_only: the times and counts of Inode may be outdated, and Entry, unless it is nil.
	IsPathOnly bool
	// Expiry is the end of the lease, or 0 if the view must not be cached.
	Expiry clock.Instant
	// MissedAt is when the call began to wait for a request, or 0.
	MissedAt clock.Instant
}

// Peek answers query from a valid lease, if it can. It never blocks.
func (session *Session) Peek(id uint64, query Query) (view View, isCached bool) {
	shard, now := session.getShard(id), session.env.Now()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.peekLocked(id, query, now)
}

func (shard *shard) peekLocked(id uint64, query Query, now clock.Instant) (view View, isCached bool) {
	shard.lastUse = now
	if shard.session.unsettled.blocksQuery(id, query) {
		return View{}, false
	}
	if query.Name != "" {
		view.Entry, view.Expiry = shard.cache.GetEntry(id, query.Name, now)
	} else {
		view.Inode, view.OwnerSite, view.Expiry = shard.cache.GetInode(id, now)
	}
	if query.List && view.Expiry != 0 {
		view.Entries, view.Expiry = shard.cache.ListEntries(id, now)
	}
	return view, shard.completeViewLocked(&view, query.Content)
}

// completeViewLocked adds the content to view if needsContent is set, and reports whether view is usable.
func (shard *shard) completeViewLocked(view *View, needsContent bool) (isUsable bool) {
	isUsable = view.Expiry != 0 && !shard.session.isClosed.Load()
	if isUsable && needsContent && view.Inode.InlineLength > 0 {
		view.Content, isUsable = shard.cache.GetContent(view.Inode.Id, view.Inode.DataVersion)
	}
	return isUsable
}

// PeekKept is Peek for an inode that also answers while this session's own mutations of id are
// unresolved. The view then lacks their effect, but no other mount has changed the fragment.
func (session *Session) PeekKept(id uint64, needsContent bool) (view View, isCached bool) {
	shard, now := session.getShard(id), session.env.Now()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.lastUse = now
	view.Inode, view.OwnerSite, view.Expiry = shard.cache.GetKeptInode(id, now)
	return view, shard.completeViewLocked(&view, needsContent)
}

// GetRetained returns the last known inode of id and its owner site, or nil. Both may be outdated.
func (session *Session) GetRetained(id uint64) (inode *pb.Inode, ownerSite uint32) {
	shard := session.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.cache.GetRetained(id)
}

// SetContent records the inline content that file has at dataVersion. content must not change afterwards.
func (session *Session) SetContent(file, dataVersion uint64, content []byte) {
	shard := session.getShard(file)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.cache.SetContent(file, dataVersion, content)
}

// Forget discards the lease and the data of id.
func (session *Session) Forget(id uint64) {
	shard := session.getShard(id)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.cache.Forget(id)
}

// BuildView answers query from grant, without a lease, if grant has the parts that it asks for.
func BuildView(grant *pb.Grant, query Query) (view View, isAnswered bool) {
	view = View{Inode: grant.Inode, OwnerSite: grant.OwnerSite, Content: grant.InlineContent, IsPinned: grant.IsPinned, IsPathOnly: grant.IsPathOnly}
	switch {
	case grant.IsPathOnly && !query.IsWalk, grant.Inode.OmittedSliceCount > 0 && !query.MayOmitSlices:
		return View{}, false
	case query.Name != "":
		index, isListed := listing.SearchEntries(grant.Entries, query.Name)
		if !grant.HasAllEntries {
			index = slices.IndexFunc(grant.Entries, func(entry *pb.Entry) bool { return string(entry.Name) == query.Name })
			isListed = index >= 0
		}
		if isListed && grant.Entries[index].Child != 0 {
			view.Entry = grant.Entries[index]
		}
		return view, isListed || grant.HasAllEntries
	case query.List:
		view.Entries = grant.Entries
		return view, grant.HasAllEntries
	default:
		return view, !query.Content || grant.InlineContent != nil || grant.Inode.InlineLength == 0
	}
}
