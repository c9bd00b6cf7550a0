package check

import (
	"slices"
	"syscall"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// positionAbsent is the state of an object that has no path.
const positionAbsent = -1

// checkName checks that the object has one position at a time. Two lookups in sequence that find it
// at both paths of a rename or at neither, and a listing that does, have no linearization.
func (c *checker) checkName(operations []*history.Operation) {
	var entries []porcupine.Operation
	for _, operation := range operations {
		if operation.HasResult() || operation.Kind.IsMutation() {
			entries = append(entries, buildEntry(operation))
		}
		if operation.Kind == history.KindCreate && !operation.HasResult() {
			// A file whose close failed is not saved: it may be visible and then be lost.
			loss := *operation
			loss.Kind = history.KindUnlink
			entries = append(entries, buildEntry(&loss))
		}
	}
	c.checkLinearizable(RuleAtomicName, model[int]{
		initial: positionAbsent,
		step:    stepName,
		isEqual: func(a, b int) bool { return a == b },
	}.buildPorcupineModel(), entries)
}

func stepName(position int, operation *history.Operation) []int {
	next, errno := position, syscall.Errno(0)
	switch kind := operation.Kind; {
	case kind == history.KindList:
		expected := slices.DeleteFunc(slices.Clone(operation.Candidates), func(candidate int) bool { return candidate != position })
		if !slices.Equal(operation.Found, expected) {
			return nil
		}
	case kind == history.KindCreate && position == positionAbsent:
		next = operation.Position
	case kind == history.KindCreate:
		errno = syscall.EEXIST
	case kind == history.KindRename && operation.Errno == syscall.EEXIST && position == operation.Target:
		// The kernel looks up the source before the target, and a concurrent rename can fall between.
		errno = syscall.EEXIST
	case position != operation.Position:
		errno = syscall.ENOENT
	case kind == history.KindRename:
		next = operation.Target
	case kind == history.KindUnlink:
		next = positionAbsent
	}
	switch {
	case !operation.HasResult():
		return []int{position, next}
	case operation.Errno == errno:
		return []int{next}
	}
	return nil
}
