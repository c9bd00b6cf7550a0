package lease

import (
	"container/list"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// inUseDuration is how long after its last read a fragment is protected from guesses. A guess is evicted as if it had been
// read this long before it arrived, so it displaces only other guesses and fragments that have been idle for longer.
const inUseDuration = 30 * time.Second

func (cached *object) getEvictionTime() clock.Instant {
	if cached.isGuess {
		return cached.lastUse.Add(-inUseDuration)
	}
	return cached.lastUse
}

func (cache *Cache) getList(cached *object) *list.List {
	if cached.isGuess {
		return &cache.guesses
	}
	return &cache.recency
}

func (cache *Cache) setGuess(cached *object, isGuess bool) {
	if cached.isGuess != isGuess {
		cache.getList(cached).Remove(cached.element)
		cached.isGuess = isGuess
		cached.element = cache.getList(cached).PushFront(cached)
	}
}

func (cache *Cache) markRead(cached *object) {
	cached.wasRead = true
	cache.setGuess(cached, false)
	cache.markUsed(cached)
}

// MarkGuesses makes the fragments of the accepted grants guesses until their first read, unless they have had one.
func (cache *Cache) MarkGuesses(grants []*pb.Grant) {
	for _, grant := range grants {
		if cached := cache.objects[grant.Inode.GetId()]; cached != nil && !cached.wasRead {
			cache.setGuess(cached, true)
		}
	}
}

// DropGuess evicts id if it is still a guess.
func (cache *Cache) DropGuess(id uint64) {
	if cached := cache.objects[id]; cached != nil && cached.isGuess && cached.mutationCount == 0 {
		cache.deleteObject(id)
	}
}

// IgnoreUse calls inspect, whose reads of the cache do not affect what is evicted.
func (cache *Cache) IgnoreUse(inspect func()) {
	cache.isUseIgnored = true
	inspect()
	cache.isUseIgnored = false
}

// ListEndedLeases returns up to MaxLoadCount fragments that were granted or read within inUseDuration before now, and
// whose lease has ended with its session. Those that have not been read come first.
func (cache *Cache) ListEndedLeases(now clock.Instant) (ids []uint64) {
	for _, objects := range [...]*list.List{&cache.guesses, &cache.recency} {
		for element := objects.Front(); element != nil && len(ids) < MaxLoadCount; element = element.Next() {
			cached := element.Value.(*object)
			if now.Sub(cached.lastUse) >= inUseDuration {
				break
			}
			if cached.serial != 0 && cached.session.hasEnded && cached.pin == nil && cached.path == nil && cached.missingName == "" {
				ids = append(ids, cached.inode.Id)
			}
		}
	}
	return ids
}
