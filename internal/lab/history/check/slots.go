package check

import (
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// checkSlots checks that every read returns, for each client, a write that had been called and is no
// older than the last one that had to be visible. A slot has one writer, so no search is needed.
func (c *checker) checkSlots(operations []*history.Operation) {
	savedByClient := map[uint32][]*history.Operation{}
	for _, operation := range operations {
		if operation.Kind == history.KindWrite && c.isSaved(operation) {
			savedByClient[operation.ID.GetClient()] = append(savedByClient[operation.ID.GetClient()], operation)
		}
	}
	for _, read := range operations {
		if read.Kind == history.KindRead && read.IsSuccessful() {
			c.checkSlotRead(read, savedByClient)
		}
	}
}

func (c *checker) checkSlotRead(read *history.Operation, savedByClient map[uint32][]*history.Operation) {
	values := map[uint32]history.ID{}
	for _, value := range read.Slots {
		write := c.operationsByID[value]
		if write == nil || write.Kind != history.KindWrite || write.Path != read.Path || read.Precedes(write) {
			c.addViolation(RuleSlots, read.Path, fmt.Sprintf("a read returns the value %s, which no earlier call wrote", value), read)
			return
		}
		values[value.GetClient()] = value
	}
	for client, saved := range savedByClient {
		// A client's IDs increase, so these are the saved writes after the one that was read.
		for index := len(saved) - 1; index >= 0 && saved[index].ID > values[client]; index-- {
			if write := saved[index]; c.getPublication(write).Precedes(read) {
				c.addViolation(RuleSlots, read.Path, fmt.Sprintf("a read returns %s instead of the saved write %s", values[client], write.ID), write, c.saves[write.ID], read)
				return
			}
		}
	}
}

// canReportLostStore reports whether operation is a write, fsync or close that failed with EIO, and its
// descriptor was open when a store through another descriptor of the same mount can have been lost.
// The kernel does not tell a mount which descriptor a dirty page belongs to, so all writers are told.
func (c *checker) canReportLostStore(operation *history.Operation) bool {
	if operation.Class != history.ClassSlots || operation.Errno != syscall.EIO || operation.Kind != history.KindWrite && !operation.Kind.IsSave() {
		return false
	}
	// The kernel releases a descriptor after its close, and the last write-back may then still be refused.
	lostHandles := map[history.ID]bool{}
	for _, other := range c.Operations {
		switch {
		case other.Path != operation.Path || other.Mount != operation.Mount:
		case other.Method.IsMapping() && c.isRevocable(other) && !operation.Precedes(other) && c.canReportLoss(operation, other.CallNs):
			lostHandles[other.Handle] = true
		case other.Kind == history.KindClose && !other.IsPending() && other.ReturnNs+int64(RefusalLimit) < c.getOpenTime(operation):
			delete(lostHandles, other.Handle)
		}
	}
	return len(lostHandles) > 0
}

// getPublication returns the operation at whose return a saved write is visible to all mounts.
func (c *checker) getPublication(write *history.Operation) *history.Operation {
	if write.Method.IsMapping() {
		return c.saves[write.ID]
	}
	return write
}
