package volume

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

func TestMissingNamesAreRequestedOnlyBesideAChangingDirectory(t *testing.T) {
	const library, otherParent = 1, 2
	var names missingNames
	start, name := clock.Instant(time.Hour), Name{3, "override"}
	if names.startRequest(library, name, start) {
		t.Error("startRequest = true before any change, expected false")
	}
	names.recordChange(library, start)
	for index, step := range []struct {
		parent   uint64
		elapsed  time.Duration
		expected bool
	}{
		{otherParent, 0, false}, {library, 0, true}, {library, time.Second, false},
		{library, nameRequestInterval, true}, {library, changingGroupTimeout, false},
	} {
		if actual := names.startRequest(step.parent, name, start.Add(step.elapsed)); actual != step.expected {
			t.Errorf("step %d: startRequest = %t, expected %t", index, actual, step.expected)
		}
	}
}
