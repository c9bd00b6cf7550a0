package kernelcache

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

// originList gives the pages that can receive stores one origin, the oldest, so that its size does not depend on their number. That
// fails no store needlessly: these pages are filled under the write lease, and all are dropped when it ends. The zero value is empty.
type originList struct {
	// generations describes the fills after the start of each drop of all pages, oldest first, until a later drop has ended.
	generations []originGeneration
	// dropCount counts the drops that have started.
	dropCount uint64
}

type originGeneration struct {
	origin                 filebuffer.PageOrigin
	dropCount, filledBytes uint64
}

func (list *originList) recordFill(origin filebuffer.PageOrigin, length int) {
	lastIndex := len(list.generations) - 1
	if lastIndex < 0 || list.generations[lastIndex].dropCount != list.dropCount {
		list.generations = append(list.generations, originGeneration{origin, list.dropCount, uint64(length)})
		return
	}
	last := &list.generations[lastIndex]
	last.origin = mergeOrigins(last.origin, origin) // Concurrent fills end in any order.
	last.filledBytes += uint64(length)
}

func mergeOrigins(first, second filebuffer.PageOrigin) filebuffer.PageOrigin {
	return filebuffer.PageOrigin{DataVersion: min(first.DataVersion, second.DataVersion), FilledAt: min(first.FilledAt, second.FilledAt)}
}

// beginDrop returns the argument of finishDrop.
func (list *originList) beginDrop() (dropNumber uint64) {
	list.dropCount++
	return list.dropCount
}

// finishDrop follows the write-back of each page that was filled before beginDrop.
func (list *originList) finishDrop(dropNumber uint64) {
	list.generations = slices.DeleteFunc(list.generations, func(generation originGeneration) bool { return generation.dropCount < dropNumber })
}

func (list *originList) getOldestOrigin() (oldest filebuffer.PageOrigin) {
	for index, generation := range list.generations {
		if index == 0 {
			oldest = generation.origin
		}
		oldest = mergeOrigins(oldest, generation.origin)
	}
	return oldest
}

// countFilledBytes returns an upper bound of the dirty bytes.
func (list *originList) countFilledBytes() (byteCount uint64) {
	for _, generation := range list.generations {
		byteCount += generation.filledBytes
	}
	return byteCount
}
