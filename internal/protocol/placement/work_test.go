package placement

import (
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

const (
	testRoundTrip = 150 * time.Millisecond
	// The directory shots has the shots 11, 12 and so on, and each directory D below has D*10+1, D*10+2 and so on.
	shots, firstShot = 1, 11
)

// workReplay feeds changes to a tracker, each a round trip after the previous one.
type workReplay struct {
	tracker  *WorkTracker
	now      clock.Instant
	lastFile uint64
	// scope is the last one that the tracker has returned.
	scope Scope
}

func buildPath(directory uint64) []uint64 {
	if directory == 0 {
		return nil
	}
	return append(buildPath(directory/10), directory)
}

func (replay *workReplay) changeFile(directory, file uint64, wait time.Duration) {
	replay.now = replay.now.Add(wait + time.Millisecond)
	if scope, isSustained := replay.tracker.RecordChange(Change{buildPath(directory), file, wait}, replay.now); isSustained {
		replay.scope = scope
	}
}

// changeFiles changes count further files in each of directories.
func (replay *workReplay) changeFiles(count int, wait time.Duration, directories ...uint64) {
	for _, directory := range directories {
		for range count {
			replay.lastFile++
			replay.changeFile(directory, 1<<32+replay.lastFile, wait)
		}
	}
}

func (replay *workReplay) listDirectories(thread uint32, directories ...uint64) {
	for _, directory := range directories {
		replay.tracker.RecordListing(directory, Listing{Thread: thread, Starts: [3]uint64{directory*10 + 1}, Time: replay.now})
	}
}

func TestScopeFollowsTheSpreadOfTheWork(t *testing.T) {
	for name, test := range map[string]struct {
		run      func(*workReplay)
		expected Scope
	}{
		"saves of one file": {func(replay *workReplay) {
			for range 100 {
				replay.changeFile(111, 1<<32, testRoundTrip)
			}
		}, Scope{}},
		"occasional changes": {func(replay *workReplay) {
			for range 100 {
				replay.changeFiles(1, testRoundTrip, 111)
				replay.now = replay.now.Add(MaxWorkGap)
			}
		}, Scope{}},
		"local changes": {func(replay *workReplay) { replay.changeFiles(100, 0, 111, 112, 113) }, Scope{}},
		"one directory": {func(replay *workReplay) { replay.changeFiles(4, testRoundTrip, 111) }, Scope{Top: 111, NeedsFiles: true}},
		"two shots":     {func(replay *workReplay) { replay.changeFiles(2, testRoundTrip, 111, 121) }, Scope{}},
		"three directories": {
			func(replay *workReplay) { replay.changeFiles(1, testRoundTrip, 111, 112, 113) }, Scope{Top: firstShot, Depth: 1, NeedsFiles: true},
		},
		"a new entry in each shot": {func(replay *workReplay) {
			for shot := range uint64(5) {
				replay.changeFile(firstShot+shot, 0, testRoundTrip)
			}
		}, Scope{Top: shots, Depth: 1}},
		"a traversal": {func(replay *workReplay) {
			replay.listDirectories(5, shots)
			replay.listDirectories(6, firstShot, 111, 1111)
			replay.changeFiles(4, testRoundTrip, 1111)
		}, Scope{Top: firstShot, Depth: UnlimitedDepth, NeedsFiles: true}},
		"a path that a program has chosen": {func(replay *workReplay) {
			replay.listDirectories(6, firstShot, 112)
			replay.changeFiles(4, testRoundTrip, 112)
		}, Scope{Top: 112, NeedsFiles: true}},
		"a sweep": {func(replay *workReplay) {
			replay.changeFiles(4, testRoundTrip, 111)
			replay.changeFiles(minSweepLength, 0, 111)
			replay.changeFiles(1, testRoundTrip, 112)
		}, Scope{Top: firstShot, Depth: UnlimitedDepth, NeedsFiles: true}},
		"a program with two arguments": {func(replay *workReplay) {
			replay.listDirectories(6, firstShot, 12)
			replay.changeFiles(minSweepLength, testRoundTrip/2, firstShot, 12)
		}, Scope{Top: 12, NeedsFiles: true}},
		"a copy of a shot beside it": {func(replay *workReplay) {
			replay.changeFile(shots, 0, testRoundTrip)
			replay.changeFiles(minSweepLength, testRoundTrip, firstShot)
		}, Scope{Top: firstShot, NeedsFiles: true}},
		"one long job after another": {
			func(replay *workReplay) { replay.changeFiles(50, testRoundTrip, firstShot, 12, 13, 14) }, Scope{Top: 14, NeedsFiles: true},
		},
	} {
		replay := &workReplay{tracker: NewWorkTracker(), now: clock.Instant(time.Hour)}
		test.run(replay)
		if replay.scope.Wait = 0; replay.scope != test.expected {
			t.Errorf("%s: the scope is %+v, expected %+v", name, replay.scope, test.expected)
		}
	}
}
