package outage

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// stepDownTime exceeds the time in which a leader without a majority gives up its leadership.
	stepDownTime = 2 * time.Second
	// MaxOverloadWait ends the wait for a leader whose node runs, but whose goroutine is blocked.
	MaxOverloadWait = time.Minute
)

// IsOverloaded reports whether a shard that has not answered since silentSince is slow, and has not failed.
// lastLeadership is when its node has last shown that it runs and leads the shard.
func IsOverloaded(now, silentSince, lastLeadership clock.Instant) bool {
	return lastLeadership.Sub(silentSince) >= stepDownTime && now.Sub(lastLeadership) < fragment.CutTimeout && now.Sub(silentSince) < MaxOverloadWait
}
