package prefetch

import (
	"cmp"
	"slices"
)

// pendingFiles orders the files of one directory by the cost of fetching them. A change of one file
// evaluates only that file's cost.
type pendingFiles struct {
	// sorted has the cheapest file last, and of equally cheap ones that which was added last.
	sorted []*file
	// changed has the files whose cost must be evaluated. They may also be in sorted.
	changed  []*file
	addCount int
}

// pendingState is the position of a file in pendingFiles.
type pendingState struct {
	isSorted, isChanged bool
	// sortedCost and addIndex are the sort key.
	sortedCost int64
	addIndex   int
}

func comparePending(a, b *file) int {
	return cmp.Or(cmp.Compare(b.sortedCost, a.sortedCost), cmp.Compare(a.addIndex, b.addIndex))
}

// addFile adds a file, or records that its cost has changed.
func (pending *pendingFiles) addFile(added *file) {
	if added.isChanged {
		return
	}
	if !added.isSorted {
		pending.addCount++
		added.addIndex = pending.addCount
	}
	added.isChanged, pending.changed = true, append(pending.changed, added)
}

func (pending *pendingFiles) isEmpty() bool { return len(pending.sorted)+len(pending.changed) == 0 }

// findCheapest returns the file with the lowest cost above 0, or nil. It removes cheaper files.
func (pending *pendingFiles) findCheapest(getCost func(*file) int64) *file {
	pending.sortChanged(getCost)
	for len(pending.sorted) > 0 {
		last := pending.sorted[len(pending.sorted)-1]
		if getCost(last) > 0 {
			return last
		}
		last.isSorted, pending.sorted = false, pending.sorted[:len(pending.sorted)-1]
	}
	return nil
}

// sortChanged merges changed into sorted, without the files that cost nothing.
func (pending *pendingFiles) sortChanged(getCost func(*file) int64) {
	if len(pending.changed) == 0 {
		return
	}
	if slices.ContainsFunc(pending.changed, func(changed *file) bool { return changed.isSorted }) {
		pending.sorted = slices.DeleteFunc(pending.sorted, func(sorted *file) bool { return sorted.isChanged })
	}
	added := slices.DeleteFunc(pending.changed, func(changed *file) bool {
		changed.sortedCost, changed.isChanged = getCost(changed), false
		changed.isSorted = changed.sortedCost > 0
		return !changed.isSorted
	})
	slices.SortFunc(added, comparePending)
	end := len(pending.sorted)
	pending.sorted, pending.changed = append(pending.sorted, added...), added[:0]
	for index, next := range slices.Backward(added) {
		position, _ := slices.BinarySearchFunc(pending.sorted[:end], next, comparePending)
		copy(pending.sorted[position+index+1:], pending.sorted[position:end])
		pending.sorted[position+index], end = next, position
	}
}
