package clock

import "testing"

func TestNextTickKeepsThePhaseAndHalfAnInterval(t *testing.T) {
	const origin, interval = 7, 100
	for now, expected := range map[Instant]Instant{7: 107, 106: 207, 109: 207, 156: 207, 157: 307} {
		if actual := now.GetNextTick(origin, interval); actual != expected {
			t.Errorf("the tick after %d is %d, expected %d", now, actual, expected)
		}
	}
}
