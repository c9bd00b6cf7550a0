package lease

import (
	"container/list"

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
	for cache.usedBytes > maxBytes {
		victim := cache.findVictim(excluded)
		if victim == nil {
			return
		}
		cache.deleteObject(victim.inode.Id)
	}
}

// findVictim returns the object with the lowest getEvictionTime that can be removed and is not excluded, or nil.
func (cache *Cache) findVictim(excluded *object) (victim *object) {
	for _, objects := range [...]*list.List{&cache.guesses, &cache.recency} {
		for element := objects.Back(); element != nil; element = element.Prev() {
			oldest := element.Value.(*object)
			if oldest == excluded || oldest.mutationCount > 0 {
				continue
			}
			if victim == nil || oldest.getEvictionTime() < victim.getEvictionTime() {
				victim = oldest
			}
			break
		}
	}
	return victim
}

func (cache *Cache) markUsed(cached *object) {
	if cached.lastUse = cache.lastRead; cached.session != nil {
		cached.session.lastUse = cache.lastRead
	}
	cache.getList(cached).MoveToFront(cached.element)
}

// GetOldestUse returns the time by which the next fragment that Trim removes is ordered, and false if there is none.
func (cache *Cache) GetOldestUse() (clock.Instant, bool) {
	if victim := cache.findVictim(nil); victim != nil {
		return victim.getEvictionTime(), true
	}
	return 0, false
}
