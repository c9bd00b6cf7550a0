package lease

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// pathState belongs to the object of a directory's path key, whose entries are guesses. The objects of
// the directory's missing names point to it too, and are unusable once that object is deleted.
type pathState struct {
	inode       *pb.Inode
	nextRefresh clock.Instant
	// walkCount is that of CountWalk.
	walkCount int
}

// storeParts stores the leases of grant on the path and on a missing name.
func (cache *Cache) storeParts(session *heldSession, grant *pb.Grant) {
	directory := grant.Inode.Id
	key := fragment.GetPathKey(directory)
	guesses := &pb.Grant{Inode: &pb.Inode{Id: key, DataVersion: grant.Inode.DataVersion}, OwnerSite: grant.OwnerSite, Serial: grant.PathSerial}
	if grant.Serial == 0 {
		// A long listing is kept whole, which needs no copy.
		guesses.Entries, guesses.HasAllEntries = grant.Entries, grant.HasAllEntries && len(grant.Entries) > maxIndexedListing
	}
	// A change of data_version discards the guesses. That is right only if grant replaces them.
	if previous := cache.objects[key]; previous != nil && !grant.HasAllEntries {
		guesses.Inode.DataVersion = previous.inode.DataVersion
	}
	if !cache.storeGrant(session, guesses) {
		return
	}
	stored := cache.objects[key]
	if stored.path == nil {
		stored.path = new(pathState)
	}
	if stored.path.inode = grant.Inode; grant.NameSerial == 0 {
		return
	}
	key = fragment.GetNameKey(directory, grant.MissingName)
	if cache.storeGrant(session, &pb.Grant{Inode: &pb.Inode{Id: key}, OwnerSite: grant.OwnerSite, Serial: grant.NameSerial}) {
		cache.objects[key].path, cache.objects[key].missingName = stored.path, string(grant.MissingName)
	}
}

// GetPath returns an inode of directory whose permissions and parent link a lease covers, and its owner site, or nil.
func (cache *Cache) GetPath(directory uint64, now clock.Instant) (inode *pb.Inode, ownerSite uint32) {
	if cached, _ := cache.getLeased(fragment.GetPathKey(directory), now); cached != nil {
		return cached.path.inode, cached.ownerSite
	}
	return nil, 0
}

// BuildKeptPathGrant returns the answer to a path walk through directory while the holder's own mutations of its entries keep
// the lease, or nil. They change neither its permissions nor its link, nor any other name than theirs. name may be empty.
func (cache *Cache) BuildKeptPathGrant(directory uint64, name []byte, now clock.Instant) *pb.Grant {
	cached, _ := cache.getLeased(directory, now)
	if cached == nil || cached.mutationCount == 0 || cached.inodeChangeCount > 0 || cached.inode.Writer != nil {
		return nil
	}
	grant := &pb.Grant{Inode: cached.inode, OwnerSite: cached.ownerSite, IsPathOnly: true}
	if len(name) > 0 {
		entry, expiry := cache.GetEntry(directory, string(name), now)
		if expiry == 0 {
			return nil
		}
		grant.Entries = []*pb.Entry{{Name: name, Child: entry.GetChild(), FileType: entry.GetFileType()}}
	}
	return grant
}

// IsMissing reports whether a lease on that name alone proves that directory lacks name.
func (cache *Cache) IsMissing(directory uint64, name []byte, now clock.Instant) bool {
	cached, _ := cache.getLeased(fragment.GetNameKey(directory, name), now)
	parent := cache.objects[fragment.GetPathKey(directory)]
	return cached != nil && parent != nil && cached.path == parent.path && cached.missingName == string(name)
}

// GetLastKnownEntry returns an entry with a child that directory has had for name, or nil. It may be outdated.
func (cache *Cache) GetLastKnownEntry(directory uint64, name []byte) *pb.Entry {
	for _, id := range []uint64{fragment.GetPathKey(directory), directory} {
		if cached := cache.objects[id]; cached != nil {
			if entry, isKnown := cached.findEntry(string(name)); entry.GetChild() != 0 {
				return entry
			} else if isKnown {
				break
			}
		}
	}
	return nil
}

// TakeRefresh returns true at most once in each interval for a directory that GetPath finds.
func (cache *Cache) TakeRefresh(directory uint64, now clock.Instant, interval time.Duration) bool {
	path := cache.objects[fragment.GetPathKey(directory)].path
	if now < path.nextRefresh {
		return false
	}
	path.nextRefresh = now.Add(interval)
	return true
}

// CountWalk returns the number of its calls since ResetWalkCount, for a directory that GetPath finds.
func (cache *Cache) CountWalk(directory uint64) int {
	path := cache.objects[fragment.GetPathKey(directory)].path
	path.walkCount++
	return path.walkCount
}

// ResetWalkCount has no effect on a fragment without a path lease.
func (cache *Cache) ResetWalkCount(id uint64) {
	if !fragment.HasParts(id) {
		return
	}
	if cached := cache.objects[fragment.GetPathKey(id)]; cached != nil && cached.path != nil {
		cached.path.walkCount = 0
	}
}

// ReleaseLeases discards the leases on keys, and returns the value for Mutation.released.
func (cache *Cache) ReleaseLeases(keys []uint64) (released []*pb.LeaseSerial) {
	for _, key := range keys {
		if cached := cache.objects[key]; cached != nil && cached.isLeased() {
			released = append(released, &pb.LeaseSerial{Fragment: key, Serial: cached.serial, Session: cached.session.number})
			cached.session.rejectGrantsBelow(key, cached.serial+1) // No recall will end a delayed grant.
			cached.serial = 0
		}
	}
	return released
}
