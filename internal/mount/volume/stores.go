package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var (
	errLeaseChanged    = errors.New("the write lease has changed since the read")
	errStoresDiscarded = errors.New("discarded stores into a shared mapping")
)

// ApplyPatches writes the stores of a memory mapping, and leaves all other bytes and the size as they are.
// If it fails, it has written nothing. A later loss of the stores is reported as by ReportLostStores.
//
// It calls listPatches after each acquisition of the write lease, and applies the last result in order. Patches that
// arrive during the wait for a contended lease therefore need no further turn among the file's writers.
func (handle *Handle) ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error {
	writer := handle.volume.getFileWriter(handle.state)
	writer.operation.Lock()
	defer writer.operation.Unlock()
	for {
		if err := writer.prepareChange(ctx, handle, false); err != nil {
			return err
		}
		fence, patches := writer.Fence, listPatches()
		contents, isBuffered, err := handle.readPatchedRanges(ctx, patches)
		if err != nil {
			return err
		}
		var isApplied bool
		err = writer.changeBuffer(ctx, handle, false, func(*pb.Inode) error {
			if !isBuffered || writer.Fence != fence {
				return errLeaseChanged
			}
			if err := cmp.Or(handle.checkStoreLocks(), writer.stores.checkPatches(patches, handle.state.getUnlockTime())); err != nil {
				return err
			}
			isApplied = true
			// The whole range is rewritten, because a slice for each run of stored bytes would fragment the file.
			for index, content := range contents {
				if len(content) > 0 {
					writer.writeLocked(content, patches[index].Offset, clock.GetWallTime().UnixNano())
					writer.lastMappableHandle = handle.state.handleCount.Load()
				}
			}
			return nil
		})
		if isApplied { // A failed commit has kept the buffer, or reported its loss.
			return nil
		}
		if !errors.Is(err, errLeaseChanged) {
			return err
		}
	}
}

// readPatchedRanges returns the range of each patch, up to the end of file, with the stores of that patch and the earlier ones.
// isBuffered states that all were read under the write lease.
func (handle *Handle) readPatchedRanges(ctx context.Context, patches []filebuffer.Patch) (contents [][]byte, isBuffered bool, err error) {
	for index, patch := range patches {
		content := make([]byte, len(patch.After))
		current, err := handle.volume.readFile(ctx, handle.state.id, content, patch.Offset, nil, nil)
		if err != nil || !current.attributes.IsBuffered {
			return nil, false, err
		}
		content = content[:current.length]
		for _, applied := range patches[:index+1] {
			applied.Apply(content, patch.Offset)
		}
		contents = append(contents, content)
	}
	return contents, true, nil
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
