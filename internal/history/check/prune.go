package check

import (
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/history"
)

// dropUnreadReplacements returns entries without the failed replacements whose blocks no read
// returned, except those that isKept accepts.
//
// A failed mutation may have had no effect, so a linearization of the result is one of entries too.
// The converse holds for a file that is only replaced if isKept is mayBeObservedBySize: a dropped
// replacement is then overwritten whole before anything observes the file.
func dropUnreadReplacements(entries []porcupine.Operation, isKept func(replacement porcupine.Operation) bool) []porcupine.Operation {
	isRead := map[history.ID]bool{}
	for _, entry := range entries {
		for _, run := range entry.Input.(*history.Operation).Runs {
			isRead[run.Stamp] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry porcupine.Operation) bool {
		operation := entry.Input.(*history.Operation)
		return operation.Kind == history.KindReplace && !operation.IsSuccessful() && !isRead[operation.ID] && !isKept(entry)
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
