package volume

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// The kernel passes sendfile on in pieces of 64 KiB, and admits one writing thread per file. If each of those writes queued for
// the lease, a call would wait for all other writers many times. So the writes that follow at once share the turn of the first
// (journal/bug-610-contended-calls.md).
const (
	// A turn lasts for at most the wait for its lease divided by turnWaitDivisor, maxTurnDuration and maxTurnLength bytes.
	turnWaitDivisor = 8
	maxTurnDuration = 250 * time.Millisecond
	maxTurnLength   = 8 << 20
)

// writeTurn is guarded by writeLease.operation.
type writeTurn struct {
	end    clock.Instant
	length int
}

// newWriteTurn returns the turn of a lease that was requested at requestedAt, and granted now.
func newWriteTurn(requestedAt clock.Instant) writeTurn {
	now := clock.Now()
	return writeTurn{end: now.Add(min(now.Sub(requestedAt)/turnWaitDivisor, maxTurnDuration))}
}

// waitForTurnEnd precedes a release that another mount has requested. It returns early once the writes pause.
func (writer *fileWriter) waitForTurnEnd(fence uint64) {
	for ; ; time.Sleep(time.Millisecond) {
		writer.operation.Lock()
		isActive := writer.Fence == fence && writer.turn.length < maxTurnLength && clock.Now() < min(writer.turn.end, writer.lastChange.Add(maxStreamGap))
		if writer.operation.Unlock(); !isActive {
			return
		}
	}
}
