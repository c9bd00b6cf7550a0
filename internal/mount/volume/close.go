package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

// Close commits all buffered writes, and releases all leases and locks. It gives up when ctx ends. Without an
// error, each write that has succeeded is saved, or a Sync or close of its handle has reported its loss.
// Reads, writes and Create fail with session.ErrClosed from its start.
func (volume *Volume) Close(ctx context.Context) error {
	if !volume.isClosing.Swap(true) {
		close(volume.closing)
	}
	defer context.AfterFunc(ctx, func() { volume.stopBackground(context.Cause(ctx)) })()
	err := volume.releaseAll(releaseWriter)
	if volume.cleanupSlots.Acquire(volume.background, math.MaxInt64) == nil {
		volume.cleanupSlots.Release(math.MaxInt64)
	}
	if err == nil { // A Create that was in progress has added its file since. After a refusal, that would only wait again.
		err = volume.releaseAll(releaseWriter)
	}
	// A lock can guard any file or name, so no change may take effect after the first is released.
	isIdle := volume.mutationSlots.Acquire(volume.background, math.MaxInt64) == nil
	volume.refusesMutations.Store(true)
	if isIdle {
		volume.mutationSlots.Release(math.MaxInt64)
	}
	volume.session.SettleAll(volume.background) // A later client could not.
	err = cmp.Or(err, volume.releaseAll(func(state *inodeState) error {
		return cmp.Or(volume.releaseLocks(state, func(lockOwner, *Handle) bool { return true }), volume.commitAllDelegatedLocks(state))
	}))
	for _, loss := range volume.unreportedLosses.Range {
		err = cmp.Or(err, loss.(error))
	}
	volume.stopBackground(nil)
	volume.prefetcher.Close()
	volume.session.Close()
	return err
}

// releaseAll calls release for each inode in use, and returns the first error with its path.
func (volume *Volume) releaseAll(release func(*inodeState) error) error {
	var group errgroup.Group
	group.SetLimit(maxBackgroundConcurrency)
	for _, state := range volume.states.listStates() {
		group.Go(func() error {
			err := release(state)
			if err != nil {
				path := volume.session.FormatPath(state.id)
				volume.logger.Error("could not save or release a file at the close", "path", path, "error", err)
				err = fmt.Errorf("%q: %w", path, err)
			}
			return err
		})
	}
	return group.Wait()
}

func releaseWriter(state *inodeState) (err error) {
	if writer := state.fileWriter.Load(); writer != nil {
		if err = writer.lockOperation(writer.volume.background); err == nil {
			err = writer.commitBuffer(commitAndRelease)
			writer.operation.Unlock()
		}
	}
	if writer := state.directoryWriter.Load(); writer != nil {
		err = writer.runRelease()
	}
	return err
}

// beginCleanup makes Close wait for finish, unless Close is waiting for such work already.
func (volume *Volume) beginCleanup() (finish func()) {
	if !volume.cleanupSlots.TryAcquire(1) {
		return func() {}
	}
	return func() { volume.cleanupSlots.Release(1) }
}

// checkOpen must be called under the operation lock by whatever buffers a change, because Close takes that lock only once.
func (volume *Volume) checkOpen() error {
	if volume.isClosing.Load() {
		return session.ErrClosed
	}
	return nil
}

// reportFailure is getFailure for a call whose result tells the application whether its writes are saved.
func (handle *Handle) reportFailure() error {
	err := handle.getFailure()
	if err != nil {
		handle.hasReportedFailure.Store(true)
		handle.volume.unreportedLosses.Delete(handle)
	}
	return err
}

// forgetLossesAfterClose follows a Sync that has reported the writes or stores which refused closes of file had left.
func (volume *Volume) forgetLossesAfterClose(file uint64) {
	for key, loss := range volume.unreportedLosses.Range {
		if handle := key.(*Handle); handle.state.id == file && (handle.hasRefusedClose.Load() || errors.Is(loss.(error), errStoresDiscarded)) {
			volume.unreportedLosses.Delete(handle)
		}
	}
}
