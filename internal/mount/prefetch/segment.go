package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// tailLength of a file that is larger than one segment comes with the first miss. Many formats have their index there.
	tailLength = 256 << 10
	// windowGrowth multiplies the window of a sequential reader at each stall.
	windowGrowth = 4
	// A segment that has waited for credit or room for segmentTimeout is dropped. At most maxSegmentCount wait.
	segmentTimeout  = time.Second
	maxSegmentCount = 256
)

// segment is bytes of an open file that wait for credit and room.
type segment struct {
	file *file
	Range
	budget      *account
	probability float64
	queuedAt    clock.Instant
}

// queueSegment asks for the bytes of an open file around offset. A segment is what the link carries during one stall, so a smaller
// file comes whole, and a larger one as soon as its stalls have cost as much as its transfer.
func (plan *planner) queueSegment(target *file, offset uint64, budget *account) {
	length, size := uint64(budget.stallBytes), target.inode.Size
	if _, isQueued := target.segments[offset/length]; isQueued || len(target.inode.Slices) == 0 {
		return
	}
	start, end, probability := offset/length*length, min(offset/length*length+length, size), 0.5
	if expectedEnd := plan.getExpectedEnd(target.inode); offset < expectedEnd && expectedEnd < size {
		plan.addSegment(target, Range{target.fetchedEnd, expectedEnd}, budget, probability)
		return
	}
	if size > length {
		probability /= 2
	}
	plan.addSegment(target, Range{start, offset}, budget, probability)
	plan.addSegment(target, Range{offset, end}, budget, probability)
	if target.segments == nil {
		target.segments = map[uint64]struct{}{}
		plan.addSegment(target, Range{max(end, size-min(size, tailLength)), size}, budget, 0.5)
	}
	target.segments[offset/length] = struct{}{}
}

// growWindow follows a stall of a sequential reader of a large file. Its read-ahead alone would take a dozen round trips to fill the link.
func (plan *planner) growWindow(target *file, offset uint64, budget *account) {
	if target.inode.Size > uint64(budget.stallBytes) {
		target.window = min(max(windowGrowth*target.window, maxRangeBytes), windowStalls*uint64(budget.stallBytes))
		plan.addSegment(target, Range{offset, min(offset+target.window, target.inode.Size)}, budget, 0.5)
	}
}

// addSegment extends the queued part of a sequential reader's window. As separate segments, the latest would be requested first, and
// those that the reader needs next would expire.
func (plan *planner) addSegment(target *file, part Range, budget *account, probability float64) {
	for index := range plan.segments {
		if queued := &plan.segments[index]; probability == 1 && queued.probability == 1 && queued.file == target && queued.End == part.Start {
			queued.End, queued.queuedAt = part.End, plan.now
			return
		}
	}
	if part.Start < part.End {
		plan.segments = append(plan.segments[max(len(plan.segments)+1-maxSegmentCount, 0):], segment{target, part, budget, probability, plan.now})
	}
}

func (plan *planner) mayRequestSegment(next *segment) bool {
	class := getClass(next.probability)
	if class == pb.Class_CLASS_SPECULATIVE {
		return plan.hasRoom(next.budget, class) && next.budget.credit.byteCount > 0 && plan.awaitedAsk == nil
	}
	// A sequential reader's window is certain enough to need no credit. Stalls earn none while references are followed.
	return plan.hasRoom(next.budget, class) && (next.budget.hasCredit() || next.probability == 1 || plan.findReplay(setKey{}) != nil)
}

// planSegments requests the queued segments, the latest first.
func (plan *planner) planSegments() {
	remaining := plan.segments[:0]
	for index := len(plan.segments) - 1; index >= 0; index-- {
		next := &plan.segments[index]
		for next.Start < next.End && plan.mayRequestSegment(next) {
			part := Range{next.Start, min(next.Start+maxRangeBytes, next.End)}
			if next.Start = part.End; next.probability == 1 {
				plan.loadRanges(&request{file: next.file.inode, ranges: []Range{part}, budget: next.budget, class: getClass(1)}, int64(part.End-part.Start), func(float64) {})
			} else {
				plan.requestRange(next.file, part, next.budget, next.probability, false)
			}
		}
	}
	for _, next := range plan.segments {
		if next.Start < next.End && plan.now.Sub(next.queuedAt) < segmentTimeout {
			remaining = append(remaining, next)
		}
	}
	plan.segments = remaining
}
