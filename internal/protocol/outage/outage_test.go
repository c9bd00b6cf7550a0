package outage

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestOutageThatOverlapsTheNextIsKept(t *testing.T) {
	getInstant := func(milliseconds int) clock.Instant {
		return clock.Instant(time.Hour + time.Duration(milliseconds)*time.Millisecond)
	}
	var history History
	// The log reports the contact at 2,500 ms with a delay of 50 ms. The samples of the next outage differ in their start.
	history.RecordSilence(getInstant(2550), 2550*time.Millisecond)
	history.RecordSilence(getInstant(3000), 501*time.Millisecond)
	history.RecordSilence(getInstant(3100), 600*time.Millisecond)
	expected := History{{getInstant(0), getInstant(2499)}, {getInstant(2500), getInstant(3100)}}
	if !slices.Equal(history, expected) || !history.IsCut(getInstant(3100), 600*time.Millisecond) {
		t.Errorf("the history is %v, expected %v, which is a cut", history, expected)
	}
}
