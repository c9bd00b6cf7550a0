package check

import (
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// dropUnreadFailures returns entries without the failed mutations whose blocks no read
// returned, except those that isKept accepts.
//
// A failed mutation may have had no effect, so a linearization of the result is one of entries too.
// The converse holds for a file that is only replaced if isKept is mayBeObservedBySize: a dropped
// replacement is then overwritten whole before anything observes the file. It also holds if
// hasFixedSize is true, because only the blocks of a write can then show it.
func dropUnreadFailures(entries []porcupine.Operation, isKept func(failure porcupine.Operation) bool) []porcupine.Operation {
	isRead := map[history.ID]bool{}
	for _, entry := range entries {
		for _, run := range entry.Input.(*history.Operation).Runs {
			isRead[run.Stamp] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry porcupine.Operation) bool {
		operation := entry.Input.(*history.Operation)
		return operation.Kind.IsMutation() && !operation.IsSuccessful() && !isRead[operation.ID] && !isKept(entry)
	})
}

// isLinearizableWithFewFailures reports whether it finds a linearization of pruned and some of the other elements of
// unpruned, which is then one of unpruned. Where the search is blocked, it adds a failure that gets it further.
func (c *checker) isLinearizableWithFewFailures(specification porcupine.Model, pruned, unpruned []porcupine.Operation) bool {
	search := func(entries []porcupine.Operation) (result porcupine.CheckResult, blockedNs int64) {
		result, longest := c.findLongestLinearization(specification, entries)
		blocked, _ := findBlockedOperation(entries, longest)
		return result, buildEntry(blocked).Return
	}
	isIncluded := map[any]bool{}
	for _, entry := range pruned {
		isIncluded[entry.Input] = true
	}
	result, blockedNs := search(pruned)
	for index := len(unpruned) - 1; index >= 0 && result == porcupine.Illegal; index-- {
		failure := unpruned[index]
		if isIncluded[failure.Input] || failure.Call > blockedNs {
			continue
		}
		extended := append(slices.Clip(pruned), failure)
		if nextResult, nextBlockedNs := search(extended); nextResult != porcupine.Illegal || nextBlockedNs > blockedNs {
			pruned, result, blockedNs, isIncluded[failure.Input], index = extended, nextResult, nextBlockedNs, true, len(unpruned)
		}
	}
	return result == porcupine.Ok
}

// hasFixedSize reports whether entries begin with a truncation that precedes all other mutations, and
// those are writes within its size.
func hasFixedSize(entries []porcupine.Operation) bool {
	first := entries[0].Input.(*history.Operation)
	return first.Kind == history.KindTruncate && first.IsSuccessful() && !slices.ContainsFunc(entries[1:], func(entry porcupine.Operation) bool {
		operation := entry.Input.(*history.Operation)
		return operation.Kind.IsMutation() && (operation.Kind != history.KindWrite || operation.Offset+operation.Count > first.Size || !first.Precedes(operation))
	})
}

// mayBeObservedBySize reports whether a size or an empty read among entries agrees with
// replacement, and can be ordered after it with no successful replacement between them.
func mayBeObservedBySize(replacement porcupine.Operation, entries []porcupine.Operation) bool {
	count := replacement.Input.(*history.Operation).Count
	overwriteIndex := slices.IndexFunc(entries, func(entry porcupine.Operation) bool {
		operation := entry.Input.(*history.Operation)
		return operation.Kind == history.KindReplace && operation.IsSuccessful() && entry.Call > replacement.Return
	})
	return slices.ContainsFunc(entries, func(entry porcupine.Operation) bool {
		operation := entry.Input.(*history.Operation)
		isMatch := operation.Kind == history.KindSize && operation.Size == count ||
			operation.Kind == history.KindRead && len(operation.Runs) == 0
		return isMatch && entry.Return >= replacement.Call && (overwriteIndex < 0 || entry.Call <= entries[overwriteIndex].Return)
	})
}
