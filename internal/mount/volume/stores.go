package volume

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var errStoresDiscarded = errors.New("discarded stores into a shared mapping")

// ApplyPatches writes the dirty pages of a memory mapping, up to the end of file. It fails if the file has had a change since their origin
// that no WriteObserver was told of. If it fails, it has written nothing. A later loss of the stores is reported as by ReportLostStores.
//
// It calls listPatches once it has the write lease, and applies the result in order, before any further write. Patches that
// arrive during the wait for a contended lease therefore need no further turn among the file's writers.
func (handle *Handle) ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error {
	writer := handle.volume.getFileWriter(handle.state)
	writer.operation.Lock()
	defer writer.operation.Unlock()
	var isApplied bool
	err := writer.changeBuffer(context.WithValue(ctx, writeBackKey{}, true), handle, false, func(base *pb.Inode) error {
		patches := listPatches()
		if err := handle.checkStoreLocks(); err != nil {
			return err
		}
		for _, patch := range patches {
			if err := writer.stores.checkOrigin(patch.PageOrigin, handle.state.getUnlockTime()); err != nil {
				return err
			}
		}
		isApplied = true
		wholeFile := filebuffer.Range{End: writer.buffer.GetSize(base)}
		for _, patch := range patches {
			part := patch.Clip(wholeFile)
			if len(part.Data) > 0 {
				writer.writeLocked(part.Data, part.Offset, clock.GetWallTime().UnixNano())
				writer.lastMappableHandle = handle.state.handleCount.Load()
			}
		}
		return nil
	})
	if isApplied { // A failed commit has kept the buffer, or reported its loss.
		return nil
	}
	return err
}

// IsPatchCurrent reports whether the unapplied patch may be shown on top of a read of handle that has returned attributes.
func (handle *Handle) IsPatchCurrent(patch filebuffer.Patch, attributes *Attributes) bool {
	writer := handle.volume.getFileWriter(handle.state)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	// Without the write lease, no acquisition has shown the changes of other mounts yet.
	hasUnknownChange := !attributes.IsBuffered && attributes.DataVersion > max(writer.stores.lastOwnVersion, patch.DataVersion)
	return !hasUnknownChange && writer.stores.checkOrigin(patch.PageOrigin, handle.state.getUnlockTime()) == nil
}

// ReportLostStores fails, for good, the writes, syncs and closes of each handle of the file that is open for
// reading and writing. The kernel does not tell through which of them a page was mapped.
func (handle *Handle) ReportLostStores(cause error) {
	path := handle.volume.session.FormatPath(handle.state.id)
	handle.volume.logger.Error("discarded stores into a shared mapping", "path", path, "error", cause)
	handle.volume.unreportedLosses.Store(handle, fmt.Errorf("%w of %q: %w", errStoresDiscarded, path, cause))
	handle.volume.recordStoreLoss(handle.state, cause, handle.state.handleCount.Load())
}

// RecordRefusedStores precedes the Flush of a close that stores have made fail with EHOSTUNREACH. A later Sync then tells their outcome.
func (handle *Handle) RecordRefusedStores() { handle.state.hasRefusedStores.Store(true) }

// storeLoss fails the handles whose number is at most lastHandle. A handle that was opened after the lost stores cannot have made them.
type storeLoss struct {
	cause      error
	lastHandle uint64
}

func (volume *Volume) recordStoreLoss(state *inodeState, cause error, lastHandle uint64) {
	if state.hasRefusedStores.Swap(false) {
		volume.lostWrites.recordLoss(state.id)
	}
	if GetErrno(cause) == syscall.EHOSTUNREACH { // That errno promises a retry.
		cause = fmt.Errorf("%w: %w", syscall.EIO, cause)
	}
	loss := &storeLoss{cause, lastHandle}
	state.recordLossTime()
	volume.writeLosses.recordLoss(state.id, cause)
	for {
		previous := state.storeLoss.Load()
		if previous != nil && previous.lastHandle > lastHandle || state.storeLoss.CompareAndSwap(previous, loss) {
			return
		}
	}
}

func (handle *Handle) getStoreFailure() error {
	if loss := handle.state.storeLoss.Load(); loss != nil && handle.number <= loss.lastHandle && handle.flags&syscall.O_ACCMODE == syscall.O_RDWR {
		return loss.cause
	}
	return nil
}
