package health

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	slotDuration = 100 * time.Millisecond
	slotCount    = 20
	// minSlowSlotCount is the part of a window that must be slow. A shorter stall is ignored.
	minSlowSlotCount = 6
	// steadySlotCount replaces it for a small delay.
	steadySlotCount = 14
	// reportedSlotCount is lower, so that a stall of all nodes is in their reports for longer than it counts.
	reportedSlotCount = 4
)

// window holds, for each recent time slot, the longest delay of an operation that overlapped it. A stall
// therefore weighs by its duration, although it yields only one sample.
type window struct {
	// delays is indexed by slot number modulo slotCount. 0 means no sample.
	delays   [slotCount]time.Duration
	lastSlot int64
}

func getSlot(instant clock.Instant) int64 { return int64(instant) / int64(slotDuration) }

func (window *window) advanceTo(now clock.Instant) {
	slot := getSlot(now)
	for next := max(window.lastSlot, slot-slotCount) + 1; next <= slot; next++ {
		window.delays[next%slotCount] = 0
	}
	window.lastSlot = slot
}

// recordDelay adds an operation that has lasted for delay at now.
func (window *window) recordDelay(now clock.Instant, delay time.Duration) {
	window.advanceTo(now)
	delay = max(delay, 1)
	for slot := max(getSlot(now.Add(-delay)), window.lastSlot-slotCount+1, 0); slot <= window.lastSlot; slot++ {
		window.delays[slot%slotCount] = max(window.delays[slot%slotCount], delay)
	}
}

// getLevel returns the delay that the share slowSlotCount/slotCount of the slots with a sample reach, or 0.
func (window *window) getLevel(now clock.Instant, slowSlotCount int) time.Duration {
	window.advanceTo(now)
	sorted := window.delays
	slices.Sort(sorted[:])
	emptyCount, _ := slices.BinarySearch(sorted[:], 1)
	if emptyCount == slotCount {
		return 0
	}
	return sorted[slotCount-((slotCount-emptyCount)*slowSlotCount+slotCount-1)/slotCount]
}
