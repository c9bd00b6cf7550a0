package kernelcache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/coherence"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// blockedDropInterval is the period at which a drop checks whether it waits behind a new READ.
const blockedDropInterval = time.Millisecond

// byteRange excludes end.
type byteRange struct{ start, end uint64 }

var wholeFile = byteRange{0, math.MaxInt64}

// subtractRanges returns the parts of whole that are outside all of holes.
func subtractRanges(whole byteRange, holes []byteRange) (parts []byteRange) {
	slices.SortFunc(holes, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	for _, hole := range append(holes, byteRange{whole.end, whole.end}) {
		if end := min(hole.start, whole.end); end > whole.start {
			parts = append(parts, byteRange{whole.start, end})
		}
		whole.start = max(whole.start, hole.end)
	}
	return parts
}

// dropRange returns once dropped has no page that was filled before the call, or from an earlier read.
//
// A notification blocks behind each READ in its range, which may wait for a lease, and thus for this
// recall. The pages of such a READ are empty, so they are left out and the READ is made to read again. If one
// arrives too late for that, the blocked notification is left behind and the others are sent anew.
func (cache *Cache) dropRange(file uint64, dropped byteRange) {
	if dropped == wholeFile {
		defer cache.beginWholeDrop(file)()
	}
	done := make(chan struct{}, 1)
	var skipped []*fill
	for isFirst := true; ; isFirst = false {
		var holes []byteRange
		mustSend := isFirst
		cache.updateNode(file, func(node *node) {
			fills := node.pages.fills
			if mustSend = mustSend || slices.ContainsFunc(fills, func(current *fill) bool { return !slices.Contains(skipped, current) }); !mustSend {
				return
			}
			skipped = slices.Clone(fills)
			for _, current := range fills {
				holes = append(holes, current.byteRange)
				current.isOutdated = current.isOutdated || current.start < dropped.end && dropped.start < current.end
			}
		})
		if mustSend {
			go cache.notifyRanges(file, subtractRanges(dropped, holes), done)
		}
		select {
		case <-done:
			return
		case <-newTimeout(blockedDropInterval):
		}
	}
}

// beginWholeDrop precedes a drop of all pages of file, and finish follows it.
func (cache *Cache) beginWholeDrop(file uint64) (finish func()) {
	var dropNumber, byteCount uint64
	var isLarge bool
	cache.updateNode(file, func(node *node) {
		dropNumber, isLarge = node.pages.origins.beginDrop(), node.pages.hasLargeMapping()
		byteCount = cache.budget.beginDrop(&node.pages.filled)
	})
	finished := make(chan struct{})
	if isLarge {
		go cache.backend.WriteBackUntil(finished)
		go cache.postponeWatchdog(file, finished)
	}
	return func() {
		close(finished)
		cache.budget.finishDrop(byteCount)
		cache.updateNode(file, func(node *node) { node.pages.origins.finishDrop(dropNumber) })
	}
}

func (cache *Cache) notifyRanges(file uint64, parts []byteRange, done chan<- struct{}) {
	for _, part := range parts {
		cache.checkNotification(cache.kernel.InvalidatePages(file, int64(part.start), int64(part.end-part.start)))
	}
	select {
	case done <- struct{}{}:
	default:
	}
}

// DropPages returns once the kernel has written back and dropped each page of file that was filled before the call.
// If the file is closed, its next open drops those that are not saved.
func (cache *Cache) DropPages(file uint64) {
	pages := cache.updatePages(file, func(node *node) {
		if node.openCount == 0 {
			node.pages.handleEvent(coherence.BufferDoubted{})
		}
	})
	if pages != nil {
		pages.changeMutex.Lock()
		defer pages.changeMutex.Unlock()
		cache.dropPages(file)
	}
}

// dropPages requires changeMutex.
func (cache *Cache) dropPages(file uint64) {
	var actions coherence.ActionSet
	cache.updateNode(file, func(node *node) {
		actions = node.pages.handleEvent(coherence.DropBegun{HasReads: len(node.pages.fills) > 0})
	})
	cache.executeDrop(file, wholeFile, actions)
}

// executeDrop takes the actions of the event that begins a drop.
func (cache *Cache) executeDrop(file uint64, dropped byteRange, actions coherence.ActionSet) {
	if actions.Has(coherence.DropPages) {
		cache.dropRange(file, dropped)
	}
	if actions.Has(coherence.ReportPaddingDrop) {
		cache.reportEvent(file, coherence.PaddingDropped{})
	}
}

func (cache *Cache) dropOutdatedPages(attributes *volume.Attributes, pages *pageState) {
	pages.changeMutex.Lock()
	defer pages.changeMutex.Unlock()
	var isOutdated bool
	cache.updateNode(attributes.ID, func(*node) { isOutdated = pages.checkVersion(attributes) })
	if isOutdated {
		cache.dropPages(attributes.ID)
	}
}
