package volume

import (
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/placement"
)

// maxRemovalGap separates the starts of two removals of one streak. It allows for a few WAN round trips.
const maxRemovalGap = 2 * time.Second

// removalStreak recognises a recursive removal: removals, of a directory too, that have followed
// each other for as long as it takes a directory to move.
type removalStreak struct {
	mutex        sync.Mutex
	start, last  clock.Instant
	hasDirectory bool
}

// recordRemoval returns the value of Remove.is_recursive.
func (streak *removalStreak) recordRemoval(isDirectory bool, now clock.Instant) (isRecursive bool) {
	streak.mutex.Lock()
	defer streak.mutex.Unlock()
	if now.Sub(streak.last) > maxRemovalGap {
		streak.start, streak.hasDirectory = now, false
	}
	streak.last, streak.hasDirectory = now, streak.hasDirectory || isDirectory
	return streak.hasDirectory && now.Sub(streak.start) >= placement.BaseDwell
}
