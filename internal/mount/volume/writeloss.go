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
	// handleCountAtOwnReport is that count at the latest failed Sync or Flush of a handle that wrote.
	handleCountAtOwnReport atomic.Uint64
}

func (loss *writeLoss) recordReport(handleCount uint64) {
	loss.lastHandle.CompareAndSwap(0, handleCount)
}

// reportWriteLoss returns the error that a Sync of the handle must give for the file's writeLoss, or nil.
func (handle *Handle) reportWriteLoss() error {
	loss := handle.state.writeLoss.Load()
	if loss == nil {
		return nil
	}
	if loss.recordReport(handle.state.handleCount.Load()); handle.number > loss.lastHandle.Load() {
		return nil
	}
	return fmt.Errorf("unsaved writes through another descriptor were discarded: %w", *loss.cause)
}

// recordOwnLossReport counts the latest report of the handle's failure. A Flush counts only at the Release,
// because nobody checks the close of a duplicate, such as that by an exec.
func (handle *Handle) recordOwnLossReport() {
	if loss := handle.getOwnLoss(); loss != nil {
		loss.recordReport(loss.handleCountAtOwnReport.Load())
	}
}

// getOwnLoss returns the file's writeLoss if it is the handle's failure, and nil if the handle has none or an earlier one.
func (handle *Handle) getOwnLoss() *writeLoss {
	state := handle.state
	loss := state.writeLoss.Load()
	if loss != nil && (loss.cause == handle.failure.Load() || handle.getStoreFailure() != nil && loss.cause == &state.storeLoss.Load().cause) {
		return loss
	}
	return nil
}
