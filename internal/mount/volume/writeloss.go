package volume

import (
	"fmt"
	"sync"
)

// writeLoss is a loss of writes or stores to a file. Like a write-back error of Linux, it fails the Sync of each handle that was
// opened before a Sync first reported it. A close is no report: nobody gets the result of one by an exit, an exec or dup2.
type writeLoss struct {
	cause error
	// lastHandle is the file's handleCount at the first report.
	lastHandle uint64
}

// writeLossTable has the latest loss of each file until a Sync reports it. It has no size limit, because an eviction would confirm lost writes.
type writeLossTable struct {
	// mutex also guards inodeState.reportedLoss. No other lock is acquired under it.
	mutex  sync.Mutex
	byFile map[uint64]*writeLoss
}

func (table *writeLossTable) recordLoss(file uint64, cause error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.byFile == nil {
		table.byFile = map[uint64]*writeLoss{}
	}
	table.byFile[file] = &writeLoss{cause: cause}
}

// recordReportedLoss is recordLoss for writes whose rejection a Sync has reported already. It fails only the handles that exist now.
func (table *writeLossTable) recordReportedLoss(state *inodeState, cause error) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state.reportedLoss = &writeLoss{cause, state.handleCount.Load()}
}

// reportLoss returns the error that a Sync of handle must give for a loss, or nil.
func (table *writeLossTable) reportLoss(handle *Handle) error {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := handle.state
	if loss := table.byFile[state.id]; loss != nil {
		loss.lastHandle, state.reportedLoss = state.handleCount.Load(), loss
		delete(table.byFile, state.id)
	}
	if loss := state.reportedLoss; loss != nil && handle.number <= loss.lastHandle {
		return fmt.Errorf("unsaved writes through another descriptor were discarded: %w", loss.cause)
	}
	return nil
}

// beginTruncation precedes a truncation of the file to size 0, which would also have removed the writes that are lost so far.
// clearLosses must follow its success. The handles that made those writes keep their failure.
func (table *writeLossTable) beginTruncation(state *inodeState) (clearLosses func()) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	unreported, reported := table.byFile[state.id], state.reportedLoss
	return func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		if table.byFile[state.id] == unreported {
			delete(table.byFile, state.id)
		}
		if state.reportedLoss == reported || state.reportedLoss == unreported {
			state.reportedLoss = nil
		}
	}
}
