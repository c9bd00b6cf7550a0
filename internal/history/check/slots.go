package check

import (
	"fmt"

	"github.com/guhl-pictures/roamfs/internal/history"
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

// getPublication returns the operation at whose return a saved write is visible to all mounts.
func (c *checker) getPublication(write *history.Operation) *history.Operation {
	if write.Method.IsMapping() {
		return c.saves[write.ID]
	}
	return write
}
