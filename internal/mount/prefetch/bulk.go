package prefetch

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// A bulk reader takes all that the link gives it, and would keep half of it from a player on another machine. It cannot be told
// from a player that is filling its buffer, until it has read more than such a buffer without a pause. Its transfers then yield.
const (
	// A mount reads in bulk once it has read minBulkStalls of the link without maxBulkSlack of idle time. Waiting cancels idle time.
	minBulkStalls = 6
	maxBulkSlack  = 100 * time.Millisecond
	// minBulkBytes applies on a short link.
	minBulkBytes = 96 << 20
)

// bulkDetector follows the reads of other sites' extents.
type bulkDetector struct {
	// byteCount is what has been read since slack last reached maxBulkSlack.
	byteCount   int64
	slack       time.Duration
	lastWaitEnd clock.Instant
	isBulk      bool
}

// observeRead takes a read of length bytes that has waited from missedAt, or 0, until end.
func (detector *bulkDetector) observeRead(length int, missedAt, end clock.Instant, stallBytes int64) {
	if missedAt != 0 {
		idle, waited := max(missedAt.Sub(detector.lastWaitEnd), 0), max(end.Sub(max(missedAt, detector.lastWaitEnd)), 0)
		detector.slack, detector.lastWaitEnd = detector.slack+idle, max(detector.lastWaitEnd, end)
		if detector.slack > maxBulkSlack {
			detector.byteCount, detector.slack = 0, 0
		}
		detector.slack = max(detector.slack-waited, 0)
	}
	detector.byteCount += int64(length)
	detector.isBulk = detector.byteCount > max(minBulkStalls*stallBytes, minBulkBytes) && end.Sub(detector.lastWaitEnd) < maxBulkSlack
}
