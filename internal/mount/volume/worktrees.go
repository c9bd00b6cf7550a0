package volume

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// workTreeHeight makes the write of a file count for the trees of its directory and of that one's parent.
	workTreeHeight = 2
	// workTreeLifetime is how long after its last change a tree counts as being worked in.
	workTreeLifetime = 30 * time.Minute
	maxWorkTreeCount = 4096
)

// workTrees has the trees that a mount is taking over from other sites. Repeated reads move ownership only
// within them, which tells a shot from a library. It is safe for concurrent use. See journal/placement.md.
type workTrees struct {
	mutex     sync.Mutex
	changedAt *simplelru.LRU[workTree, clock.Instant]
}

// workTree is the fragments below the directory top that sourceSite owns.
type workTree struct {
	top        uint64
	sourceSite uint32
}

// addTree ignores the root, and a sourceSite of 0.
func (trees *workTrees) addTree(top uint64, sourceSite uint32) {
	if sourceSite == 0 || top == fragment.RootID {
		return
	}
	trees.mutex.Lock()
	defer trees.mutex.Unlock()
	if trees.changedAt == nil {
		trees.changedAt, _ = simplelru.NewLRU[workTree, clock.Instant](maxWorkTreeCount, nil) // It fails only for a size below 1.
	}
	trees.changedAt.Add(workTree{top, sourceSite}, clock.Now())
}

// containsPath reports whether a fragment of ownerSite with the ancestors in path is in one of the trees.
func (trees *workTrees) containsPath(path []usageKey, ownerSite uint32) bool {
	trees.mutex.Lock()
	defer trees.mutex.Unlock()
	return trees.changedAt != nil && slices.ContainsFunc(path, func(ancestor usageKey) bool {
		changedAt, isFound := trees.changedAt.Peek(workTree{ancestor.directory, ownerSite})
		return isFound && clock.Now().Sub(changedAt) < workTreeLifetime
	})
}
