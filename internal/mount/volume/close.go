package volume

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
)

// Close commits all buffered writes, and releases all leases and locks. It gives up when ctx ends. Without an
// error, each write that has succeeded is saved, or a Sync or close of its handle has reported its loss.
// Reads and writes fail with session.ErrClosed from its start.
func (volume *Volume) Close(ctx context.Context) error {
	volume.isClosing.Store(true)
	defer context.AfterFunc(ctx, volume.stopBackground)()
	var group errgroup.Group
	group.SetLimit(maxBackgroundConcurrency)
	for _, state := range volume.states.listStates() {
		group.Go(func() error {
			err := volume.releaseInode(state)
			if err != nil {
				path := volume.session.FormatPath(state.id)
				volume.logger.Error("could not save or release a file at the close", "path", path, "error", err)
				err = fmt.Errorf("%q: %w", path, err)
			}
			return err
		})
	}
	err := group.Wait()
	for _, loss := range volume.unreportedLosses.Range {
		err = cmp.Or(err, loss.(error))
	}
	volume.session.SettleAll(volume.background) // A later client could not.
	volume.stopBackground()
	volume.prefetcher.Close()
	volume.session.Close()
	return err
}

func (volume *Volume) releaseInode(state *inodeState) (err error) {
	if writer := state.fileWriter.Load(); writer != nil {
		err = writer.runCommit(commitAndRelease)
	}
	if writer := state.directoryWriter.Load(); writer != nil {
		err = writer.runRelease()
	}
	return cmp.Or(err, volume.releaseLocks(state, func(lockOwner, *Handle) bool { return true }))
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
		handle.volume.unreportedLosses.Delete(handle)
	}
	return err
}

// forgetLossesAfterClose follows a Sync that has reported the writes which refused closes of file had left.
func (volume *Volume) forgetLossesAfterClose(file uint64) {
	for key := range volume.unreportedLosses.Range {
		if handle := key.(*Handle); handle.state.id == file && handle.hasRefusedClose.Load() {
			volume.unreportedLosses.Delete(handle)
		}
	}
}
