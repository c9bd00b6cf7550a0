package check

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// checkLocks checks that no two conflicting locks are held at once. A lock is certainly held from
// the return of its call until the close of its descriptor is called, unless a fault separates its
// holder from the file's owner meanwhile. It also checks that the file can be locked in the end.
func (c *checker) checkLocks(operations []*history.Operation) {
	closeTimes := map[history.ID]int64{}
	for _, operation := range operations {
		if operation.Kind == history.KindClose {
			closeTimes[operation.Handle] = operation.CallNs
		}
	}
	var held []*history.Operation
	var lastFinal *history.Operation
	for _, lock := range operations {
		if !lock.Kind.IsLock() {
			continue
		}
		if lock.IsFinal && (lastFinal == nil || !lastFinal.IsSuccessful()) {
			lastFinal = lock
		}
		if !lock.IsSuccessful() {
			continue
		}
		if closeTimes[lock.Handle] == 0 {
			closeTimes[lock.Handle] = lock.ReturnNs // The client died at an unknown time.
		}
		held = slices.DeleteFunc(held, func(other *history.Operation) bool { return closeTimes[other.Handle] < lock.CallNs })
		for _, other := range held {
			overlapStart := max(lock.ReturnNs, other.ReturnNs)
			isConflict := lock.Handle != other.Handle && (lock.Kind == history.KindLock || other.Kind == history.KindLock) &&
				overlapStart < min(closeTimes[lock.Handle], closeTimes[other.Handle])
			if isConflict && !c.canLoseLock(lock, overlapStart) && !c.canLoseLock(other, overlapStart) {
				c.addViolation(RuleLock, lock.Path, "two conflicting locks are held at "+history.FormatTime(overlapStart), other, lock)
			}
		}
		held = append(held, lock)
	}
	if lastFinal != nil && !lastFinal.IsSuccessful() {
		c.addViolation(RuleLock, lastFinal.Path, "the file stays locked after all holders have closed it or died", lastFinal)
	}
}

// canLoseLock reports whether a fault could end the holder's lease between lock's call and untilNs.
func (c *checker) canLoseLock(lock *history.Operation, untilNs int64) bool {
	return slices.ContainsFunc(c.Faults, func(fault *history.Fault) bool {
		return fault.StartNs < untilNs && lock.CallNs < fault.EndNs && canSeparateFromOwner(fault, lock)
	})
}
