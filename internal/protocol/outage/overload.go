package outage

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// stepDownTime exceeds, by maxMessageGap, the time for which a leader runs without a majority before it steps down or states that.
	stepDownTime = 2 * time.Second
	// maxMessageGap is how much of the time between two messages counts. The node may have been paused, which postpones its timeouts.
	maxMessageGap = 500 * time.Millisecond
	// MaxOverloadWait ends the wait for a leader whose node runs, but whose goroutine is blocked.
	MaxOverloadWait = time.Minute
)

// Leadership adds up for how long the node of a silent shard has been seen to run as its leader. Its zero value is empty.
type Leadership struct {
	lastMessage clock.Instant
	runningTime time.Duration
}

// RecordMessage takes the time of a message from a node that leads a shard which has not answered since silentSince.
func (leadership *Leadership) RecordMessage(silentSince, receivedAt clock.Instant) {
	if leadership.lastMessage <= silentSince {
		*leadership = Leadership{lastMessage: silentSince}
	}
	if gap := receivedAt.Sub(leadership.lastMessage); gap > 0 {
		leadership.lastMessage, leadership.runningTime = receivedAt, leadership.runningTime+min(gap, maxMessageGap)
	}
}

// RecordDenial takes the time at which the node has stated that it lacks a majority.
func (leadership *Leadership) RecordDenial(receivedAt clock.Instant) {
	*leadership = Leadership{lastMessage: receivedAt}
}

// IsOverloaded reports whether the shard is slow, and has not failed.
func (leadership *Leadership) IsOverloaded(now, silentSince clock.Instant) bool {
	return leadership.runningTime >= stepDownTime && leadership.lastMessage > silentSince &&
		now.Sub(leadership.lastMessage) < fragment.CutTimeout && now.Sub(silentSince) < MaxOverloadWait
}
