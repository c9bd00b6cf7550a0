// Package outage adds up the short outages of a link that flaps. Each contact would otherwise restart the
// timeout of a call that needs many round trips. It also distinguishes an overloaded shard from a failed one.
package outage

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

const (
	// MinDelay is by how much a silence must exceed the interval of the observer's probes to count as an outage.
	MinDelay = 300 * time.Millisecond
	// Window is the time in which outages add up. It leaves a refusal 200 ms to reach its system call within 5 s.
	Window = 4800 * time.Millisecond
	// MaxAllowance is the starvation allowance from which a short silence says nothing about the link.
	MaxAllowance = time.Second
)

// interval is one outage. end is its latest observation.
type interval struct{ start, end clock.Instant }

// History has the recent outages of one link, oldest first. Its zero value is empty.
type History []interval

// RecordSilence records that an outage has lasted for silence at now. No call outlasts one of
// fragment.CutTimeout, so that empties the history, and the calls that follow it get their whole timeout.
func (history *History) RecordSilence(now clock.Instant, silence time.Duration) {
	if silence >= fragment.CutTimeout {
		*history = nil
		return
	}
	latest := interval{now.Add(-silence), now}
	// An earlier sample of this outage starts at about the same time. An earlier outage can overlap too, if its
	// times are those of log entries, which follow the contact that they report.
	*history = slices.DeleteFunc(*history, func(earlier interval) bool {
		return latest.start.Sub(earlier.start) < MinDelay || now.Sub(earlier.end) > Window
	})
	for index := range *history {
		(*history)[index].end = min((*history)[index].end, latest.start)
	}
	*history = append(*history, latest)
}

// IsCut reports whether the current silence is a recorded outage, and those within Window add up to fragment.CutTimeout.
func (history *History) IsCut(now clock.Instant, silence time.Duration) bool {
	var sum time.Duration
	for _, recent := range *history {
		sum += max(recent.end.Sub(max(recent.start, now.Add(-Window))), 0)
	}
	return sum >= fragment.CutTimeout && now.Sub(history.GetEnd()) < silence
}

// GetEnd returns the latest observation of an outage, or 0.
func (history *History) GetEnd() clock.Instant {
	if len(*history) == 0 {
		return 0
	}
	return (*history)[len(*history)-1].end
}
