package volume

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// The kernel passes sendfile on in pieces of 64 KiB, and admits one writing thread per file. If each of those writes queued for
// the lease, a call would wait for all other writers many times. So the writes that follow at once share the turn of the first
// (journal/bugs/610-contended-calls.md).
const (
	// A turn lasts for at most the wait for its lease divided by turnWaitDivisor, maxTurnDuration and maxTurnLength bytes.
	turnWaitDivisor = 8
	maxTurnDuration = 250 * time.Millisecond
	maxTurnLength   = 8 << 20
	// maxCallEndWait bounds the wait for the end of a split write after a turn.
	maxCallEndWait = 50 * time.Millisecond
)

// writeTurn is guarded by writeLease.operation.
type writeTurn struct {
	end      clock.Instant
	duration time.Duration
	length   int
}

// newWriteTurn returns the turn of a lease that was requested at requestedAt, and granted now.
func newWriteTurn(requestedAt clock.Instant) writeTurn {
	now := clock.Now()
	duration := min(now.Sub(requestedAt)/turnWaitDivisor, maxTurnDuration)
	return writeTurn{end: now.Add(duration), duration: duration}
}

// waitForTurnEnd precedes a release that another mount has requested. It returns early once the writes pause.
func (writer *fileWriter) waitForTurnEnd(fence uint64) {
	for ; ; time.Sleep(time.Millisecond) {
		writer.operation.Lock()
		isActive := writer.Fence == fence && writer.turn.length < maxTurnLength && clock.Now() < min(writer.turn.end, writer.lastChange.Add(maxStreamGap))
		if writer.operation.Unlock(); !isActive {
			break
		}
	}
	writer.waitForCallEnd(fence)
}

// waitForCallEnd lets a SplitWrite end before the release of a lease that took long to get. The release would otherwise
// commit first, and need another round trip after that end.
func (writer *fileWriter) waitForCallEnd(fence uint64) {
	writer.operation.Lock()
	call := writer.split.call
	isDeferred := writer.Fence == fence && writer.turn.duration >= maxCallEndWait && writer.getReleaseMode() == commitAndKeep
	writer.operation.Unlock()
	for deadline := clock.Now().Add(maxCallEndWait); isDeferred && !call.HasEnded() && clock.Now() < deadline; {
		time.Sleep(time.Millisecond)
	}
}
