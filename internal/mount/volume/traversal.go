package volume

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// traversalStep describes the latest listing of a directory.
type traversalStep struct {
	// thread is 0 if it is unknown.
	thread uint32
	// A traversal of the directory begins with one of these two.
	firstSubdirectory, lastSubdirectory uint64
}

// recordTraversal records that thread has listed entries in directory.
func (run *changeRun) recordTraversal(directory uint64, thread uint32, entries []*pb.Entry) {
	step := traversalStep{thread: thread}
	for _, entry := range entries {
		if fragment.IsDirectory(entry.Child) {
			if step.lastSubdirectory = entry.Child; step.firstSubdirectory == 0 {
				step.firstSubdirectory = entry.Child
			}
		}
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.getRecordLocked(directory).traversal = step
}

// findTraversalStartLocked returns the index in path of the highest directory from which one thread has listed its way to
// path[index], each time into the first or last subdirectory. Such a thread has the rest of that directory still ahead.
func (run *changeRun) findTraversalStartLocked(path []uint64, index int) int {
	thread := run.getRecordLocked(path[index]).traversal.thread
	for ; thread != 0 && index > 0 && run.hasListedLocked(path[index-1]); index-- {
		parent := run.getRecordLocked(path[index-1]).traversal
		if parent.thread != thread || !slices.Contains([]uint64{parent.firstSubdirectory, parent.lastSubdirectory}, path[index]) {
			break
		}
	}
	return index
}
