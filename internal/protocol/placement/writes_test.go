package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestPullWaitsUntilTheWritesHaveCostAsMuchAsTheMove(t *testing.T) {
	const directory, owner, writer = 7, 1, 2
	for name, test := range map[string]struct {
		earlierSites   []uint32
		pause          time.Duration
		isReadByOthers bool
		// expectedCount is the number of round trips before the pull, or 0 for none.
		expectedCount int
	}{
		"idle":         {[]uint32{owner}, time.Minute, false, idleMoveCost},
		"just written": {[]uint32{owner}, time.Second, false, usedMoveCost + idleMoveCost},
		"just filled":  {slices.Repeat([]uint32{owner}, 100), time.Second, false, 28},
		"being read":   {nil, 0, true, usedMoveCost},
		"contended":    {[]uint32{writer, owner}, time.Minute, false, 0},
		"long ago":     {[]uint32{owner, writer, owner}, time.Hour, false, idleMoveCost},
	} {
		tracker, now := NewWriteTracker(), clock.Instant(time.Hour)
		for _, site := range test.earlierSites {
			tracker.RecordWrite(directory, site, 0, now)
		}
		now, count := now.Add(test.pause), 0
		for range 100 {
			tracker.RecordWrite(directory, writer, 1, now)
			if pull, isDue := tracker.DecidePull(directory, test.isReadByOthers, now); isDue {
				count = pull.PaidCount
				break
			}
			now = now.Add(150 * time.Millisecond)
		}
		if count != test.expectedCount {
			t.Errorf("%s: pulled after %d round trips, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestEachMoveDelaysTheNextPull(t *testing.T) {
	for reversalCount, expected := range []time.Duration{time.Minute, 4 * time.Minute, 16 * time.Minute} {
		move := &pb.MoveRecord{ReversalCount: uint32(reversalCount)}
		if IsPullable(move, int64(expected-1)) || !IsPullable(move, int64(expected)) {
			t.Errorf("after %d automatic moves, the first pull is not at %s", reversalCount, expected)
		}
	}
}

func TestBurstDoesNotPullADirectoryThatIsBeingWritten(t *testing.T) {
	tracker, now := NewWriteTracker(), clock.Instant(time.Hour)
	tracker.RecordWrite(7, 1, 0, now)
	tracker.RecordWrite(7, 2, 100, now)
	for elapsed, expected := range map[time.Duration]bool{MinIdleTime / 2: false, MinIdleTime: true} {
		if _, isDue := tracker.DecidePull(7, false, now.Add(elapsed)); isDue != expected {
			t.Errorf("%s after the other site's write, isDue is %t", elapsed, isDue)
		}
	}
}
