// Package lookahead looks up missing names before an application does, so that the kernel has their negative
// entries. Programs probe numbered names, such as tiles or frames, up to a fixed number and one at a time, and most
// of each probe is the wake-up of an idle processor. It has two sources: the recorded names of a working set (replay.go),
// and a thread's previous series (predictor.go). See journal/warm-loads.md and journal/name-replay.md.
// It also fetches the attributes of existing names in advance (successors.go, regions.go).
//
// Invariants:
//   - Its lookups are ordinary system calls on the mount, so they cannot change any answer.
//   - A prediction has at most maxPredictedCount names, and ends at the first one that the kernel does not cache as missing.
package lookahead

import (
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/protocol/workingset"
)

const (
	// minRunLength is the shortest range of numbers that is worth predicting.
	minRunLength = 16
	// maxPredictedCount bounds the wasted lookups, and the time for which they keep the mount busy.
	maxPredictedCount = 256
)

// series is the names of one directory that differ only in their last number.
type series struct {
	directory uint64
	workingset.Series
}

// prediction is the names of a series between reached and untaken, exclusively. Workers take them from the top,
// while the application moves up from the bottom.
type prediction struct {
	series
	untaken, reached atomic.Int64
}

// takeName returns the highest name that neither a worker nor the application has, or is about to have.
func (predicted *prediction) takeName() (name string, isLeft bool) {
	number := predicted.untaken.Add(-1)
	if number <= predicted.reached.Load()+1 {
		return "", false
	}
	return predicted.FormatName(int(number)), true
}

// iterateNames ends the prediction, for all workers, at the first name that exists or that the kernel does not keep.
func (predicted *prediction) iterateNames(isMissing func(name string) bool) {
	for name, isLeft := predicted.takeName(); isLeft; name, isLeft = predicted.takeName() {
		if !isMissing(name) {
			predicted.cancelNames()
		}
	}
}

func (predicted *prediction) cancelNames() { predicted.untaken.Store(0) }

// history predicts that a thread's run of missing names ends at the same number as its previous run. That last name
// is left to the thread, whose lookup then confirms it for the next run.
type history struct {
	series series
	// first and last are the numbers of the current run. expectedLast is 0 without a prediction.
	first, last, expectedLast int
	predicted                 *prediction
}

// recordMissingName returns a new prediction, or nil.
func (thread *history) recordMissingName(names series, number int) *prediction {
	if names != thread.series || number <= thread.last {
		if thread.predicted != nil {
			thread.predicted.cancelNames()
		}
		next := history{series: names, first: number}
		if thread.last-thread.first >= minRunLength {
			next.expectedLast = thread.last
		}
		*thread = next
	}
	isConsecutive := number == thread.last+1 && number > thread.first
	thread.last = number
	if thread.predicted != nil {
		thread.predicted.reached.Store(int64(number))
		return nil
	}
	if !isConsecutive || thread.expectedLast-number < minRunLength || thread.expectedLast-number > maxPredictedCount {
		return nil
	}
	thread.predicted = &prediction{series: names}
	thread.predicted.untaken.Store(int64(thread.expectedLast))
	thread.predicted.reached.Store(int64(number))
	return thread.predicted
}
