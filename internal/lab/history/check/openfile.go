package check

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// checkOpenFiles checks that all reads through one descriptor of a ClassSave agree, although the path
// is replaced meanwhile. It returns operations with those reads replaced by one at the time of the open.
func (c *checker) checkOpenFiles(operations []*history.Operation) (result []*history.Operation) {
	firstReads := map[history.ID]*history.Operation{}
	for _, read := range operations {
		if read.Kind != history.KindRead || read.Handle == 0 || !read.IsSuccessful() {
			continue
		}
		if first := firstReads[read.Handle]; first == nil {
			firstReads[read.Handle] = read
		} else if !slices.Equal(first.Runs, read.Runs) {
			c.addViolation(RuleOpenFile, read.Path, "two reads through one descriptor differ, although the file is never changed", first, read)
		}
	}
	for _, operation := range operations {
		if first := firstReads[operation.ID]; first != nil {
			read := *first
			read.CallNs, read.ReturnNs, read.MayUsePageCache = operation.CallNs, operation.ReturnNs, false
			result = append(result, &read)
		} else if operation.Kind != history.KindRead || operation.Handle == 0 {
			result = append(result, operation)
		}
	}
	return result
}
