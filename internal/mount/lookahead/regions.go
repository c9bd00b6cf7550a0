package lookahead

import (
	"sync"
	"time"
)

// A program visits its directories several times and in several orders, as when many threads open its files and one then evaluates
// them. Directories that were first used together are still used together. So once a few of a region of that order have been requested
// again, workers stat all of it. See journal/attribute-lookahead.md.

const (
	// minRegionUseCount requests within regionUseInterval start the sweep of regionLength directories. Their ratio bounds the waste.
	regionLength      = 64
	minRegionUseCount = 4
	regionUseInterval = 100 * time.Millisecond
	// sweepInterval is the timeout of attributes. An earlier sweep would find them all valid.
	sweepInterval = 500 * time.Millisecond
)

// directoryOrder has directories in the order of their first use. The zero value is empty.
type directoryOrder struct {
	mutex sync.Mutex
	idList
	// regions has an element for each regionLength elements of ids, up to the last one that was used again.
	regions []region
}

type region struct {
	// useCount counts the requests since firstUsedAt.
	useCount             int
	firstUsedAt, sweptAt time.Time
}

// addID is that of idList. It requires mutex.
func (order *directoryOrder) addID(id uint64) (index int, isKnown bool) {
	if index, isKnown = order.idList.addID(id); index == 0 && !isKnown {
		order.regions = nil
	}
	return index, isKnown
}

// recordUse returns the directories that are expected to be used soon after the directory id.
func (order *directoryOrder) recordUse(id uint64, now time.Time) []uint64 {
	order.mutex.Lock()
	defer order.mutex.Unlock()
	index, isKnown := order.addID(id)
	regionIndex := index / regionLength
	regionEnd := (regionIndex + 1) * regionLength
	if !isKnown || regionEnd > len(order.ids) { // The few directories of an incomplete region are not worth starting the workers.
		return nil
	}
	for len(order.regions) <= regionIndex {
		order.regions = append(order.regions, region{})
	}
	used := &order.regions[regionIndex]
	if now.Sub(used.sweptAt) < sweepInterval {
		return nil
	}
	if now.Sub(used.firstUsedAt) > regionUseInterval {
		used.useCount, used.firstUsedAt = 0, now
	}
	if used.useCount++; used.useCount < minRegionUseCount {
		return nil
	}
	used.sweptAt = now
	return order.ids[regionEnd-regionLength : regionEnd]
}
