package check

import (
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// contentState is the state of a file.
type contentState struct {
	// versions is never empty. The first cannot be lost, each later one adds a revocable write of
	// writerMount, and the last is visible.
	versions []history.Runs
	// writerMount is "" if there is only one version.
	writerMount string
}

// checkContent checks that the reads, sizes and mutations of one file are linearizable.
func (c *checker) checkContent(operations []*history.Operation) {
	specification := model[contentState]{
		initial: contentState{versions: []history.Runs{nil}},
		step:    c.stepContent,
		isEqual: func(a, b contentState) bool {
			return a.writerMount == b.writerMount && slices.EqualFunc(a.versions, b.versions, slices.Equal)
		},
	}.buildPorcupineModel()
	entries := splitCachedReads(c.buildEntries(operations, history.KindRead, history.KindSize))
	// Each failed mutation doubles the search, and a cut refuses dozens. Few of them take effect.
	unpruned := entries
	entries = dropUnreadFailures(unpruned, func(porcupine.Operation) bool { return false })
	if len(entries) < len(unpruned) && !hasFixedSize(unpruned) {
		if c.isLinearizableWithFewFailures(specification, entries, unpruned) {
			return
		}
		entries = dropUnreadFailures(unpruned, func(failure porcupine.Operation) bool {
			return operations[0].Class != history.ClassSave || mayBeObservedBySize(failure, unpruned)
		})
	}
	c.checkLinearizable(RuleLinearizable, specification, entries)
}

// buildEntries returns the intervals of the mutations, and of the successful operations of observationKinds.
func (c *checker) buildEntries(operations []*history.Operation, observationKinds ...history.Kind) (entries []porcupine.Operation) {
	for index, operation := range operations {
		if !operation.Kind.IsMutation() && (!slices.Contains(observationKinds, operation.Kind) || !operation.IsSuccessful()) {
			continue
		}
		entry := buildEntry(operation)
		if !operation.IsSuccessful() {
			entry.Return = min(entry.Return, c.findNextSavedMutation(operation, operations[index+1:]))
		}
		entries = append(entries, entry)
	}
	return entries
}

// findNextSavedMutation returns when the same mount's next saved mutation returned. The failed
// mutation must not take effect after that.
func (c *checker) findNextSavedMutation(failed *history.Operation, later []*history.Operation) int64 {
	for _, next := range later {
		if next.Mount == failed.Mount && c.isSaved(next) && failed.Precedes(next) {
			return next.ReturnNs
		}
	}
	return math.MaxInt64
}

// stepContent applies operation after the loss of each possible suffix of the revocable writes.
func (c *checker) stepContent(state contentState, operation *history.Operation) (states []contentState) {
	if !operation.IsSuccessful() {
		states = append(states, state)
	}
	for count, visible := range state.versions {
		kept := contentState{versions: state.versions[: count+1 : count+1], writerMount: state.writerMount}
		if count == 0 || operation.Mount != state.writerMount {
			kept = contentState{versions: []history.Runs{visible}}
		}
		switch {
		case c.isRevocable(operation):
			states = append(states, contentState{append(kept.versions, applyMutation(visible, operation)), operation.Mount})
		case operation.Kind.IsMutation():
			states = append(states, contentState{versions: []history.Runs{applyMutation(visible, operation)}})
		case operation.Kind == history.KindSize && operation.Size == visible.CountBlocks(),
			operation.Kind == history.KindRead && slices.Equal(operation.Runs, visible.CopyRange(operation.Offset, operation.Offset+operation.Count)):
			states = append(states, kept)
		}
	}
	return states
}

func applyMutation(content history.Runs, operation *history.Operation) history.Runs {
	written := history.Run{Stamp: operation.ID, Count: operation.Count}
	switch operation.Kind {
	case history.KindTruncate:
		return resizeContent(content, operation.Size)
	case history.KindExtend:
		return resizeContent(content, max(operation.Size, content.CountBlocks()))
	case history.KindAppend:
		return slices.Clone(content).AppendRuns(written)
	case history.KindWrite:
		tail := content.CopyRange(operation.Offset+operation.Count, math.MaxInt64)
		return resizeContent(content, operation.Offset).AppendRuns(written).AppendRuns(tail...)
	default:
		return history.Runs{}.AppendRuns(written)
	}
}

func resizeContent(content history.Runs, size int64) history.Runs {
	return content.CopyRange(0, size).AppendRuns(history.Run{Stamp: history.StampHole, Count: size - content.CountBlocks()})
}
