package lease

import (
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// GetKeptInode is GetInode that also answers while the holder's own mutations of id are unresolved.
// The inode then lacks their effect.
func (cache *Cache) GetKeptInode(id uint64, now clock.Instant) (inode *pb.Inode, ownerSite uint32, expiry clock.Instant) {
	cached, expiry := cache.getLeased(id, now)
	if cached == nil {
		return nil, 0, 0
	}
	return cached.inode, cached.ownerSite, expiry
}

// GetUsedBytes returns the estimated heap usage of the cached fragments.
func (cache *Cache) GetUsedBytes() int { return cache.usedBytes }

// Trim evicts the least recently used fragments down to maxBytes, so that several caches can share a budget.
func (cache *Cache) Trim(maxBytes int) { cache.evictObjects(maxBytes, nil) }

func (cache *Cache) evictObjects(maxBytes int, excluded *object) {
	for element := cache.recency.Back(); element != nil && cache.usedBytes > maxBytes; {
		victim := element.Value.(*object)
		element = element.Prev()
		if victim != excluded {
			cache.deleteObject(victim.inode.Id)
		}
	}
}

func (cache *Cache) markUsed(cached *object) {
	if cached.lastUse = cache.lastRead; cached.session != nil {
		cached.session.lastUse = cache.lastRead
	}
	cache.recency.MoveToFront(cached.element)
}

// GetOldestUse returns when the least recently used fragment that Trim can remove was used, and false if there is none.
func (cache *Cache) GetOldestUse() (clock.Instant, bool) {
	for element := cache.recency.Back(); element != nil; element = element.Prev() {
		if cached := element.Value.(*object); cached.mutationCount == 0 {
			return cached.lastUse, true
		}
	}
	return 0, false
}
