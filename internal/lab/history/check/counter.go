package check

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// checkLostLocks checks the descriptors of a counter. Each takes only shared locks or only exclusive ones. It has
// certainly lost its lock once another one has got a conflicting lock after it. No read or change that is
// called after that may succeed, even if it locks again, and no fsync once it has reported the loss.
func (c *checker) checkLostLocks(operations []*history.Operation) {
	var locks []*history.Operation
	// firstLocks has the index in locks of each descriptor's first lock.
	firstLocks, isLost, isReported := map[history.ID]int{}, map[history.ID]bool{}, map[history.ID]bool{}
	for _, operation := range operations {
		first, isLocked := firstLocks[operation.Handle]
		if operation.Kind.IsLock() && operation.IsSuccessful() {
			if !isLocked {
				firstLocks[operation.Handle] = len(locks)
			}
			locks = append(locks, operation)
		}
		isChecked := operation.Kind == history.KindRead || operation.Kind.IsMutation() || operation.Kind == history.KindSync && isReported[operation.Handle]
		if operation.Errno == syscall.EIO {
			isReported[operation.Handle] = true
		}
		if !isLocked || !isChecked {
			continue
		}
		index := slices.IndexFunc(locks[first:], func(other *history.Operation) bool {
			isConflict := other.Kind == history.KindLock || locks[first].Kind == history.KindLock
			return isConflict && other.Handle != operation.Handle && locks[first].Precedes(other) && other.Precedes(operation)
		})
		if index < 0 {
			continue
		}
		isLost[operation.Handle] = true
		if operation.IsSuccessful() {
			c.addViolation(RuleLostLock, operation.Path, "a call succeeds on a descriptor that has lost its lock", locks[first], locks[first+index], operation)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.verdict.LostLockCount += len(isLost)
}

// checkUpdates follows the predecessors of the counter's final value, and expects every saved write among them.
func (c *checker) checkUpdates(operations []*history.Operation) {
	final := c.findFinalRead(operations)
	if final == nil {
		return
	}
	isIncluded := map[history.ID]bool{}
	for stamp := final.Runs.GetFirstStamp(); stamp != history.StampHole; {
		write := c.operationsByID[stamp]
		if write == nil || write.Kind != history.KindWrite || write.Path != final.Path || isIncluded[stamp] {
			c.addViolation(RuleLostUpdate, final.Path, fmt.Sprintf("the final value derives from %s, which is no update of this counter", stamp), final)
			return
		}
		isIncluded[stamp], stamp = true, write.Predecessor
	}
	for _, write := range operations {
		if write.Kind == history.KindWrite && c.isSaved(write) && !isIncluded[write.ID] {
			c.addViolation(RuleLostUpdate, write.Path, "a saved update that was made under a lock is lost", write, c.saves[write.ID])
		}
	}
}
