package check

import (
	"fmt"
	"slices"
	"sort"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// logCheck checks a file that is only appended to. Its final content gives the order of the
// appends, so no search is needed however many clients append at once.
type logCheck struct {
	*checker
	final *history.Operation
	// appends are those of the final content, in its order, and ends their end offsets.
	appends []*history.Operation
	ends    []int64
	// lost are the revocable appends that are not in the final content.
	lost []*history.Operation
}

func (c *checker) checkLog(operations []*history.Operation) {
	l := &logCheck{checker: c, final: c.findFinalRead(operations)}
	if l.final != nil && l.checkFinalContent(operations) {
		l.checkOrder()
		l.checkReads(operations)
	}
}

func (l *logCheck) addAppendViolation(message string, evidence ...*history.Operation) {
	l.addViolation(RuleAppend, l.final.Path, message, evidence...)
}

// checkFinalContent reports whether the final content consists of whole, distinct appends.
func (l *logCheck) checkFinalContent(operations []*history.Operation) bool {
	isPresent := map[history.ID]bool{}
	var end int64
	for _, run := range l.final.Runs {
		operation := l.operationsByID[run.Stamp]
		switch {
		case operation == nil || operation.Kind != history.KindAppend || operation.Path != l.final.Path || operation.IsRejectedWrite():
			l.addAppendViolation(fmt.Sprintf("no append wrote %s at offset %d", run, end), l.appends[max(0, len(l.appends)-2):]...)
		case run.Index != 0 || run.Count != operation.Count:
			l.addAppendViolation(fmt.Sprintf("only the part %s of an append is at offset %d", run, end), operation)
		case isPresent[run.Stamp]:
			l.addAppendViolation(fmt.Sprintf("an append appears again at offset %d", end), operation)
		default:
			end += run.Count
			isPresent[run.Stamp], l.appends, l.ends = true, append(l.appends, operation), append(l.ends, end)
			continue
		}
		return false
	}
	for _, operation := range operations {
		switch {
		case operation.Kind != history.KindAppend || isPresent[operation.ID]:
		case l.isRevocable(operation):
			l.lost = append(l.lost, operation)
		case operation.IsSuccessful():
			l.addAppendViolation("a saved append is lost", operation)
		}
	}
	return true
}

// checkOrder checks that no append is after one that was called after it returned.
func (l *logCheck) checkOrder() {
	var lastCalled *history.Operation
	for _, operation := range l.appends {
		if lastCalled != nil && operation.IsSuccessful() && operation.Precedes(lastCalled) {
			l.addAppendViolation("the file has two appends in the reverse order of their calls", operation, lastCalled)
		}
		if lastCalled == nil || operation.CallNs > lastCalled.CallNs {
			lastCalled = operation
		}
	}
}

// checkReads checks that each read returns part of a prefix of the final content, which has every
// append that returned before the read and none that was called after it.
func (l *logCheck) checkReads(operations []*history.Operation) {
	// earliestReturns[i] is the append that returned first among appends[i:].
	earliestReturns := make([]*history.Operation, len(l.appends)+1)
	for index, operation := range slices.Backward(l.appends) {
		earliestReturns[index] = earliestReturns[index+1]
		if operation.IsSuccessful() && (earliestReturns[index] == nil || operation.ReturnNs < earliestReturns[index].ReturnNs) {
			earliestReturns[index] = operation
		}
	}
	for _, read := range operations {
		if read.Kind != history.KindRead || !read.IsSuccessful() || l.canObserveLostAppend(read) {
			continue
		}
		count := read.Runs.CountBlocks()
		end := read.Offset + count
		// appends[:next] end within the blocks up to end.
		next := sort.Search(len(l.ends), func(index int) bool { return l.ends[index] > end })
		switch missed := earliestReturns[next]; {
		case !slices.Equal(read.Runs, l.final.Runs.CopyRange(read.Offset, end)):
			l.addAppendViolation(fmt.Sprintf("a read differs from the final content %v", l.final.Runs.CopyRange(read.Offset, end)), read)
		case count < read.Count && missed != nil && missed.Precedes(read):
			l.addAppendViolation("a read ends before an append that had returned", missed, read)
		case count > 0 && count < read.Count && (next == 0 || l.ends[next-1] != end):
			l.addAppendViolation("a read ends within an append", l.appends[next], read)
		case count > 0 && next > 0 && read.Precedes(l.appends[next-1]):
			l.addAppendViolation("a read returns an append that was called later", read, l.appends[next-1])
		}
	}
}

// canObserveLostAppend reports whether read returns an append of its own mount that was lost later.
func (l *logCheck) canObserveLostAppend(read *history.Operation) bool {
	return slices.ContainsFunc(l.lost, func(lost *history.Operation) bool {
		return lost.Mount == read.Mount && slices.ContainsFunc(read.Runs, func(run history.Run) bool { return run.Stamp == lost.ID })
	})
}
