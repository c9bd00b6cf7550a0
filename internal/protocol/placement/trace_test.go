package placement

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// The traces come from testdata/record.py. In their replay a local change takes localChangeTime and any other a round
// trip, and a fragment arrives moveTime after its request. Credit is unlimited, so the waste is an upper bound.
const (
	localChangeTime = 2 * time.Millisecond
	moveTime        = 3 * testRoundTrip
)

type traceEvent struct {
	thread     uint32
	kind, path string
}

func readTrace(t *testing.T, name string) (events []traceEvent) {
	t.Helper()
	file, err := os.Open("testdata/" + name + ".trace.gz")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	for err == nil {
		var event traceEvent
		if _, err = fmt.Fscanln(reader, &event.thread, &event.kind, &event.path); err == nil {
			events = append(events, event)
		}
	}
	if err != io.EOF { //nolint:errorlint // Fscanln does not wrap it.
		t.Fatal(err)
	}
	return events
}

// traceReplay is one run of a trace on the tree of record.py. The ID of a fragment is 1 more than its index in paths.
type traceReplay struct {
	paths    []string
	now      clock.Instant
	arrivals map[string]clock.Instant
	tracker  *WorkTracker
	// waitedPaths has the directory of each change that has waited.
	waitedPaths []string
}

func newTraceReplay() *traceReplay {
	paths, level := []string{"show", "show/shots"}, []string{"show/shots"}
	for depth, fanout := range []int{6, 6, 4, 4, 5} {
		var next []string
		for _, parent := range level {
			for index := range fanout {
				next = append(next, fmt.Sprintf("%s/%c%d", parent, "sabcf"[depth], index))
			}
		}
		paths, level = append(paths, next...), next
	}
	slices.Sort(paths)
	return &traceReplay{paths: paths, now: clock.Instant(time.Hour), arrivals: map[string]clock.Instant{}, tracker: NewWorkTracker()}
}

func (replay *traceReplay) getID(name string) uint64 {
	index, _ := slices.BinarySearch(replay.paths, name)
	return uint64(index + 1)
}

func (replay *traceReplay) takeTree(top string, depth int, needsFiles bool) {
	for _, name := range replay.paths[replay.getID(top)-1:] {
		below, isBelow := strings.CutPrefix(name, top)
		if !isBelow {
			return
		}
		level, isFile := strings.Count(below, "/"), path.Base(name)[0] == 'f'
		if isInScope := isFile && needsFiles && level-1 <= depth || !isFile && level <= depth; isInScope && replay.arrivals[name] == 0 {
			replay.arrivals[name] = replay.now.Add(moveTime)
		}
	}
}

// tracePolicy is called after each change in directory.
type tracePolicy func(replay *traceReplay, directory string, change Change)

func takeDirectoryAtSecondWait(replay *traceReplay, directory string, change Change) {
	if change.Wait > 0 && slices.Contains(replay.waitedPaths, directory) {
		replay.takeTree(directory, 0, true)
	}
}

func takeCommonAncestor(replay *traceReplay, directory string, change Change) {
	if count := len(replay.waitedPaths); change.Wait > 0 && count >= minSubjectCount-2 {
		for _, other := range replay.waitedPaths[count-minSubjectCount+2:] {
			for !strings.HasPrefix(other, directory) {
				directory = path.Dir(directory)
			}
		}
		replay.takeTree(directory, UnlimitedDepth, true)
	}
}

func takeScope(replay *traceReplay, _ string, change Change) {
	if scope, isSustained := replay.tracker.RecordChange(change, replay.now); isSustained {
		replay.takeTree(replay.paths[scope.Top-1], scope.Depth, scope.NeedsFiles)
	}
}

// runTrace returns the number of changes that wait, and that of the fragments that are taken from shots which events do not change.
func runTrace(events []traceEvent, policy tracePolicy) (waitCount, wastedCount int) {
	replay, changedShots := newTraceReplay(), map[string]bool{}
	getShot := func(name string) string { return name[:min(len(name), len("show/shots/s0"))] }
	for index, event := range events {
		if event.kind == "list" {
			// The recorded file system listed in the order of its hashes, so the subdirectory that was entered next counts as the first.
			next := events[min(index+1, len(events)-1)]
			replay.tracker.RecordListing(replay.getID(event.path), Listing{event.thread, [3]uint64{replay.getID(next.path)}, replay.now})
			continue
		}
		directory, change := event.path, Change{}
		if changedShots[getShot(event.path)] = true; event.kind == "file" {
			directory, change.File = path.Dir(event.path), replay.getID(event.path)
		}
		for ancestor := directory; ancestor != "."; ancestor = path.Dir(ancestor) {
			change.Path = slices.Insert(change.Path, 0, replay.getID(ancestor))
		}
		if arrival := replay.arrivals[event.path]; arrival == 0 || arrival > replay.now {
			change.Wait = testRoundTrip
		}
		replay.now = replay.now.Add(localChangeTime + change.Wait)
		if policy(replay, directory, change); change.Wait > 0 {
			replay.waitedPaths = append(replay.waitedPaths, directory)
		}
	}
	for name := range replay.arrivals {
		if !changedShots[getShot(name)] {
			wastedCount++
		}
	}
	return len(replay.waitedPaths), wastedCount
}

// With -v, it prints the comparison of journal/takeover.md.
func TestRecordedProgramsWaitLittleAndTakeNoOtherShot(t *testing.T) {
	const maxWaitCount = 40
	for _, name := range []string{"chmod", "touch", "rm", "rsync", "scattered", "two-shots", "notes"} {
		events := readTrace(t, name)
		row := name
		for _, policy := range []tracePolicy{func(*traceReplay, string, Change) {}, takeDirectoryAtSecondWait, takeCommonAncestor, takeScope} {
			waitCount, wastedCount := runTrace(events, policy)
			row += fmt.Sprintf(" | %d, %d", waitCount, wastedCount)
		}
		t.Log(row)
		if waitCount, wastedCount := runTrace(events, takeScope); waitCount == 0 || waitCount > maxWaitCount || wastedCount > 0 {
			t.Errorf("%s waited %d times and took %d fragments of other shots, expected 1 to %d and 0", name, waitCount, wastedCount, maxWaitCount)
		}
	}
}
