package clock

import (
	"testing"
	"time"
)

func TestNextTickKeepsThePhaseAndHalfAnInterval(t *testing.T) {
	const origin, interval = 7, 100
	for now, expected := range map[Instant]Instant{7: 107, 106: 207, 109: 207, 156: 207, 157: 307} {
		if actual := now.GetNextTick(origin, interval); actual != expected {
			t.Errorf("the tick after %d is %d, expected %d", now, actual, expected)
		}
	}
}

func TestAlignedTicksFollowTheWallClock(t *testing.T) {
	const site = 3
	before := GetSiteTickTime(GetWallTime().UnixNano(), site)
	AlignTicks(site)
	elapsed := Now().Sub(GetTickOrigin())
	if difference := (elapsed - before + tickCycle + time.Second) % tickCycle; difference > time.Minute {
		t.Errorf("the tick origin was %s ago, expected %s", elapsed, before)
	}
}
