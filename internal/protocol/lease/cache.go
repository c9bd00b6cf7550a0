package lease

import (
	"container/list"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Estimates of heap usage, for the bound of a Cache.
const (
	objectOverheadBytes = 700
	entryOverheadBytes  = 150
	sliceOverheadBytes  = 160
)

// Cache is what one holder knows about the fragments of one shard number. A grantor is identified
// by its site: a peer shard has one per other site. A mount has its shard, and the relays of GetGrantor.
//
// Methods that return an expiry return 0 unless the result is covered by a lease at now.
type Cache struct {
	objects  map[uint64]*object
	sessions map[uint32]*heldSession
	// lastRead is the time of the latest read. A grant counts as used then.
	lastRead clock.Instant
	// recency orders objects, most recently used first. guesses has the others, which MarkGuesses has moved, the latest first.
	recency, guesses list.List
	// isUseIgnored is set during IgnoreUse.
	isUseIgnored bool
	usedBytes    int
	maxBytes     int
	// pinnedTimes is nil until a grant has a directory with path pins.
	pinnedTimes *simplelru.LRU[uint64, directoryTimes]
}

// object is the cached state of one fragment. content and entries belong to inode.DataVersion.
type object struct {
	inode     *pb.Inode
	ownerSite uint32
	// session and serial are the lease. serial is 0 without one.
	session *heldSession
	serial  uint64
	lastUse clock.Instant
	// pin is nil unless the object is a path pin.
	pin *pb.Grant
	// path is nil unless the object is a part of a directory: its path, or missingName.
	path        *pathState
	missingName string

	content    []byte
	hasContent bool
	entrySet

	// mutationCount is the number of the holder's own unresolved mutations that keep this lease.
	// While it is positive, only entries that are not in changingNames are usable.
	mutationCount int
	changingNames map[string]int
	// inodeChangeCount counts those of the mutations that change no entry of the object, and so may change its permissions or its link.
	inodeChangeCount int

	// wasRead states that a lease on the object has answered a read. element is in Cache.guesses if isGuess is set.
	wasRead, isGuess bool
	element          *list.Element
	usedBytes        int
}

// NewCache returns a cache that evicts the least recently used fragments above maxBytes.
func NewCache(maxBytes int) *Cache {
	return &Cache{objects: map[uint64]*object{}, sessions: map[uint32]*heldSession{}, maxBytes: maxBytes}
}

func (cache *Cache) getLeased(id uint64, now clock.Instant) (*object, clock.Instant) {
	cache.lastRead = max(cache.lastRead, now)
	cached := cache.objects[id]
	if cached == nil || !cached.isLeased() {
		return nil, 0
	}
	expiry := cached.session.expiries[cached.ownerSite]
	if expiry <= now {
		return nil, 0
	}
	if !cache.isUseIgnored {
		cache.markRead(cached)
	}
	return cached, expiry
}

func (cached *object) isLeased() bool { return cached.serial != 0 && !cached.session.hasEnded }

func (cache *Cache) getSettled(id uint64, now clock.Instant) (*object, clock.Instant) {
	if cached, expiry := cache.getLeased(id, now); cached != nil && cached.mutationCount == 0 {
		return cached, expiry
	}
	return nil, 0
}

// GetInode returns the inode of id and its owner site.
func (cache *Cache) GetInode(id uint64, now clock.Instant) (inode *pb.Inode, ownerSite uint32, expiry clock.Instant) {
	cached, expiry := cache.getSettled(id, now)
	if cached == nil {
		return nil, 0, 0
	}
	return cached.inode, cached.ownerSite, expiry
}

// GetEntry returns the entry of name in directory, or nil if the name does not exist.
func (cache *Cache) GetEntry(directory uint64, name string, now clock.Instant) (*pb.Entry, clock.Instant) {
	cached, expiry := cache.getLeased(directory, now)
	if cached == nil || cached.changingNames[name] > 0 {
		return nil, 0
	}
	entry, isKnown := cached.findEntry(name)
	switch {
	case !isKnown && !cached.hasAllEntries:
		return nil, 0
	case entry.GetChild() == 0:
		return nil, expiry
	}
	return entry, expiry
}

// ListEntries returns all entries of directory, sorted by name. The slice is immutable.
func (cache *Cache) ListEntries(directory uint64, now clock.Instant) ([]*pb.Entry, clock.Instant) {
	cached, expiry := cache.getSettled(directory, now)
	if cached == nil || !cached.hasAllEntries {
		return nil, 0
	}
	return cached.getListing(), expiry
}

// GetContent returns the inline content that file has at dataVersion. It needs no lease.
func (cache *Cache) GetContent(file, dataVersion uint64) (content []byte, found bool) {
	if cached := cache.objects[file]; cached != nil && cached.hasContent && cached.inode.DataVersion == dataVersion {
		return cached.content, true
	}
	return nil, false
}

// SetContent records the inline content of file, if the cached inode has dataVersion.
func (cache *Cache) SetContent(file, dataVersion uint64, content []byte) {
	if cached := cache.objects[file]; cached != nil && cached.inode.DataVersion == dataVersion {
		cached.content, cached.hasContent = content, true
		cache.updateUsage(cached)
	}
}

// GetRetained returns the last known inode of id and its owner site, or nil. Both may be outdated.
func (cache *Cache) GetRetained(id uint64) (inode *pb.Inode, ownerSite uint32) {
	if cached := cache.objects[id]; cached != nil {
		return cached.inode, cached.ownerSite
	}
	return nil, 0
}

// GetKnownDataVersion returns the value for Read.known_data_version.
func (cache *Cache) GetKnownDataVersion(id uint64) uint64 {
	if cached := cache.objects[id]; cached != nil && cached.mutationCount == 0 && (cached.hasAllEntries || cached.hasContent) {
		return cached.inode.DataVersion
	}
	return 0
}

// Complete adds to grant the entries or the content that read asks for and the grantor omitted
// because of known_data_version. If it returns false, they are no longer cached: read again.
func (cache *Cache) Complete(grant *pb.Grant, read *pb.Read) bool {
	needsEntries := read.List && !grant.HasAllEntries
	needsContent := read.Content && grant.InlineContent == nil && grant.Inode.InlineLength > 0
	if !needsEntries && !needsContent {
		return true
	}
	if cache.GetKnownDataVersion(grant.Inode.Id) != grant.Inode.DataVersion {
		return false
	}
	cached := cache.objects[grant.Inode.Id]
	if needsEntries {
		grant.Entries, grant.HasAllEntries = cached.getListing(), true
	} else {
		grant.InlineContent = cached.content
	}
	return true
}

// Accept processes a reply of the grantor at grantorSite: its session, its renewal and its leased
// grants. It clears the serial of each grant that it rejects. The holder must invalidate the caches
// below it as the result says before it relies on a new expiry.
func (cache *Cache) Accept(grantorSite uint32, reply *pb.Reply) Invalidation {
	session, invalidation := cache.enterSession(grantorSite, reply.Session)
	if session != nil && reply.Renewal != nil {
		invalidation.Recalls = reply.Renewal.Recalls
		cache.recallLeases(session, invalidation.Recalls)
		session.applyRenewal(reply.Renewal)
	}
	for _, grant := range reply.Grants {
		cache.recordPinnedTimes(grant)
		if grant.Serial != 0 && !grant.IsPatch && (session == nil || !cache.storeGrant(session, grant)) {
			grant.Serial = 0
		}
		if grant.PathSerial != 0 && session != nil {
			cache.storeParts(session, grant)
		}
		if grant.PinSerial != 0 && session != nil {
			cache.storePin(session, grantorSite, grant)
		}
	}
	return invalidation
}

func (cache *Cache) storeGrant(session *heldSession, grant *pb.Grant) bool {
	id := grant.Inode.Id
	if session.isOvertaken(id, grant.Serial) || grant.Inode.OmittedSliceCount > 0 {
		return false
	}
	cached := cache.objects[id]
	switch {
	case cached == nil:
		cached = &object{}
		cached.element = cache.recency.PushFront(cached)
		cache.objects[id] = cached
	case cached.inode.Version > grant.Inode.Version:
		return false
	case cached.inode.DataVersion != grant.Inode.DataVersion || cached.mutationCount > 0:
		cached.discardData()
	}
	if cached.session != session || cached.serial < grant.Serial {
		cached.session, cached.serial = session, grant.Serial
	}
	cached.inode, cached.ownerSite = grant.Inode, grant.OwnerSite
	cached.mergeData(grant)
	cache.markUsed(cached)
	cache.updateUsage(cached)
	return true
}

func (cached *object) discardData() {
	cached.content, cached.hasContent = nil, false
	cached.entrySet = entrySet{}
}

func (cached *object) mergeData(grant *pb.Grant) {
	if grant.InlineContent != nil {
		cached.content, cached.hasContent = grant.InlineContent, true
	}
	cached.mergeEntries(grant)
}

// getVariableBytes estimates the heap usage of the lists of inode.
func getVariableBytes(inode *pb.Inode) int {
	const elementOverheadBytes = 112
	size := sliceOverheadBytes*len(inode.Slices) + elementOverheadBytes*(len(inode.Xattrs)+len(inode.Locks)+max(len(inode.Links)-1, 0))
	for _, xattr := range inode.Xattrs {
		size += len(xattr.Name) + len(xattr.Value)
	}
	for _, link := range inode.Links {
		size += len(link.GetName())
	}
	return size
}

// updateUsage accounts for the size of cached and evicts other objects. An evicted lease stays
// registered at its grantor, which still sends its recall.
func (cache *Cache) updateUsage(cached *object) {
	if !cached.hasAllEntries && cached.entryBytes > cache.maxBytes/2 {
		cached.discardData() // Missing names are unbounded.
	}
	size := objectOverheadBytes + len(cached.content) + cached.entryBytes + getVariableBytes(cached.inode)
	cache.usedBytes += size - cached.usedBytes
	cached.usedBytes = size
	cache.evictObjects(cache.maxBytes, cached)
}

// Forget discards the lease and the data of id, and of its parts.
func (cache *Cache) Forget(id uint64) {
	if fragment.HasParts(id) {
		cache.deleteObject(fragment.GetPathKey(id))
	}
	cache.deleteObject(id)
}

func (cache *Cache) deleteObject(id uint64) {
	cached := cache.objects[id]
	if cached == nil {
		return
	}
	cached.serial = 0
	if cached.mutationCount == 0 {
		cache.usedBytes -= cached.usedBytes
		cache.getList(cached).Remove(cached.element)
		delete(cache.objects, id)
	}
}
