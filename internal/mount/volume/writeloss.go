package volume

import (
	"fmt"
	"sync/atomic"
)

// writeLoss is the latest loss of writes or stores to an open file. Like a write-back error of Linux, it fails the Sync of each
// handle that was opened before its first report.
type writeLoss struct {
	// cause is the address of the failure that the handles which wrote have.
	cause *error
	// lastHandle is the file's handleCount at the first report, or 0 before it.
	lastHandle atomic.Uint64
}

func (loss *writeLoss) recordReport(state *inodeState) {
	loss.lastHandle.CompareAndSwap(0, state.handleCount.Load())
}

// reportWriteLoss returns the error that a Sync of the handle must give for the file's writeLoss, or nil.
func (handle *Handle) reportWriteLoss() error {
	loss := handle.state.writeLoss.Load()
	if loss == nil {
		return nil
	}
	if loss.recordReport(handle.state); handle.number > loss.lastHandle.Load() {
		return nil
	}
	return fmt.Errorf("unsaved writes through another descriptor were discarded: %w", *loss.cause)
}

// recordOwnLossReport follows the report of the handle's failure. That of an earlier loss does not count for the file's writeLoss.
func (handle *Handle) recordOwnLossReport() {
	state := handle.state
	loss := state.writeLoss.Load()
	if loss != nil && (loss.cause == handle.failure.Load() || handle.getStoreFailure() != nil && loss.cause == &state.storeLoss.Load().cause) {
		loss.recordReport(state)
	}
}
