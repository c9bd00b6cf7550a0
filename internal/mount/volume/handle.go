package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/prefetch"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

var errLostAfterClose = fmt.Errorf("the writes that a refused close had left unsaved were discarded: %w", syscall.EIO)

// Handle is an open file. It is safe for concurrent use, and must not be used after Release.
type Handle struct {
	volume *Volume
	state  *inodeState
	caller *pb.Credentials
	flags  int
	stream prefetch.Stream
	// opened is the file at the open, and thread what opened it. The prefetcher learns nothing of a handle without opened.
	opened *pb.Inode
	thread uint32
	// failure is set for good once bytes that were written through this handle are lost.
	failure    atomic.Pointer[error]
	isReleased atomic.Bool
	// hasChangedFile states that a write, an extension or a truncation was attempted through the handle.
	hasChangedFile atomic.Bool
	// hasRefusedClose states that the latest close has left unsaved writes in the buffer, so a later Sync must tell their outcome.
	hasRefusedClose atomic.Bool
	// hasReportedFailure states that a Sync or a Flush has returned a loss.
	hasReportedFailure atomic.Bool
	openedAt           clock.Instant
	// number is the file's handleCount after the open.
	number uint64
	// lockLoss is set for good once a lock that the handle relies on is lost. lockLossCount is the
	// number of the file's losses that preceded the open.
	lockLoss      atomic.Pointer[lockLoss]
	lockLossCount uint64
	// mappingLocks maps each mappingLock that the handle relies on to the lowest DataVersion of its own file that needs a verification.
	mappingLocks sync.Map
	// openedVersion is the file's DataVersion at the open, or 0. accessedInode is the file at the latest access of a handle without opened, or nil.
	openedVersion uint64
	accessedInode atomic.Pointer[pb.Inode]
}

func isWritable(flags int) bool { return flags&syscall.O_ACCMODE != syscall.O_RDONLY }

func (volume *Volume) newHandle(caller *pb.Credentials, file uint64, flags int) *Handle {
	state := volume.states.openState(file)
	handle := &Handle{volume: volume, state: state, caller: caller, flags: flags, number: state.handleCount.Add(1), openedAt: clock.Now()}
	if isWritable(flags) {
		state.writableCount.Add(1)
	}
	if flags&syscall.O_ACCMODE == syscall.O_RDWR {
		state.storers.Store(handle, nil)
		state.storerCount.Add(1)
	}
	return handle
}

func (handle *Handle) closeState() {
	if isWritable(handle.flags) {
		handle.state.writableCount.Add(-1)
		handle.state.lastWritableHandle.CompareAndSwap(handle, nil)
	}
	if handle.flags&syscall.O_ACCMODE == syscall.O_RDWR {
		handle.state.storerCount.Add(-1)
		handle.state.storers.Delete(handle)
	}
	handle.state.pageReaders.Delete(handle)
	handle.volume.states.closeState(handle.state)
	handle.volume.forgetClosedMapping(handle.state)
}

// Open opens a regular file with the open(2) flags, of which it uses the access mode, O_TRUNC and
// O_DSYNC. It returns the attributes after any truncation. caller is used only for writing.
func (volume *Volume) Open(ctx context.Context, caller *pb.Credentials, file uint64, flags int) (*Handle, Attributes, error) {
	if fragment.IsDirectory(file) {
		return nil, Attributes{}, syscall.EISDIR
	}
	isImmutable := fragment.IsSealed(file) || volume.config.Connection.GetIdentity().IsReadOnly
	if isImmutable && (isWritable(flags) || flags&syscall.O_TRUNC != 0) {
		return nil, Attributes{}, syscall.EROFS
	}
	handle := volume.newHandle(caller, file, flags)
	err := volume.session.Settle(ctx, file)
	if err == nil && flags&syscall.O_TRUNC != 0 {
		startsOverwrite := handle.mayBufferTruncation()
		if err = handle.truncateAtOpen(ctx, startsOverwrite); startsOverwrite && errors.Is(err, syscall.EDQUOT) {
			err = handle.bufferTruncation(ctx, caller)
		}
	}
	var view session.View
	var attributes Attributes
	if err == nil {
		view, attributes, err = volume.readAttributes(ctx, file, session.Query{})
	}
	if err == nil && attributes.Mode&syscall.S_IFMT != syscall.S_IFREG {
		err = syscall.EINVAL
	}
	if err != nil {
		handle.closeState()
		return nil, Attributes{}, err
	}
	_ = handle.checkLocks(view.Inode) // A new handle relies on no lock.
	handle.lockLossCount, handle.openedVersion = handle.state.getLockLossCount(), view.Inode.GetDataVersion()
	handle.thread = prefetch.GetThread(ctx)
	handle.recordOpeningThread()
	if volume.countOpen(view, isWritable(flags)); flags&syscall.O_ACCMODE != syscall.O_WRONLY && flags&syscall.O_TRUNC == 0 {
		handle.opened = view.Inode
		volume.observeAccess(ctx, prefetch.KindOpen, 0, view)
	}
	return handle, attributes, nil
}

// truncateAtOpen truncates the file and acquires its write lease with one mutation.
func (handle *Handle) truncateAtOpen(ctx context.Context, startsOverwrite bool) error {
	writer := handle.volume.getFileWriter(handle.state)
	// The acquisition may be queued behind that of another mount, which waits for this release.
	if err := writer.lockUnlessInterrupted(ctx, writer.lockWithoutLease); err != nil {
		return err
	}
	defer writer.operation.Unlock()
	acquire := &pb.AcquireWrite{Truncate: true, StartsOverwrite: startsOverwrite, Cleared: handle.volume.getClearedPrivileges(ctx, handle.caller)}
	clearLosses := handle.volume.writeLosses.beginTruncation(handle.state)
	err := writer.acquireFileLease(ctx, handle.caller, acquire, handle.state.getLockLossCount())
	if err == nil {
		clearLosses()
	}
	return err
}

func (handle *Handle) getFailure() error {
	if failure := handle.failure.Load(); failure != nil {
		return *failure
	}
	return cmp.Or(handle.getStoreFailure(), handle.getLockFailure())
}

type truncatingHandleKey struct{}

// BindTruncation returns a context for a truncation through the handle. Like a write, it fails once the handle has lost writes or a lock.
func (handle *Handle) BindTruncation(ctx context.Context) context.Context {
	return context.WithValue(ctx, truncatingHandleKey{}, handle)
}

func getTruncationFailure(ctx context.Context) error {
	if handle, isBound := ctx.Value(truncatingHandleKey{}).(*Handle); isBound {
		return cmp.Or(handle.getFailure(), handle.verifyTruncation())
	}
	return nil
}

type descriptorCheckKey struct{}

// WithDescriptorCheck returns a context for a truncation by path. lacksDescriptor reports whether the caller is known to
// have no descriptor of the file, and so no lock on it. It runs only after the loss of a lock.
func WithDescriptorCheck(ctx context.Context, lacksDescriptor func() bool) context.Context {
	return context.WithValue(ctx, descriptorCheckKey{}, lacksDescriptor)
}

// mayRepeatTruncation reports whether a truncation that has failed with errLockLost may be repeated.
// One through a handle then fails again if that handle had the lock.
func mayRepeatTruncation(ctx context.Context) bool {
	if lacksDescriptor, exists := ctx.Value(descriptorCheckKey{}).(func() bool); exists {
		return lacksDescriptor()
	}
	return ctx.Value(truncatingHandleKey{}) != nil
}

// Extend makes the file at least size bytes long, atomically. It reserves no space.
func (handle *Handle) Extend(ctx context.Context, size uint64) error {
	if err := checkFileRange(0, size); err != nil {
		return err
	}
	return handle.changeFile(ctx, nil, func(writer *fileWriter, base *pb.Inode) error {
		handle.state.allocatedEnd.Store(max(size, handle.state.allocatedEnd.Load()))
		if size > writer.buffer.GetSize(base) {
			writer.buffer.Extend(size, clock.GetWallTime().UnixNano())
		}
		return nil
	})
}

// Sync is fsync. A commit cannot be abandoned, so it ignores the end of ctx, like Flush and Release.
func (handle *Handle) Sync(ctx context.Context) error {
	if change := getSynchronousChange(ctx); change != nil {
		return handle.syncChange(ctx, *change)
	}
	var err error
	if writer := handle.state.fileWriter.Load(); writer != nil {
		err = writer.commitForSync()
	}
	if err == nil {
		handle.state.hasRefusedStores.Store(false)
		err = handle.verifyLocks()
	}
	if !session.IsOutcomeUnknown(err) && handle.volume.lostWrites.reportLoss(handle.state.id, handle.openedAt) {
		err = cmp.Or(err, errLostAfterClose)
		handle.volume.forgetLossesAfterClose(handle.state.id)
	}
	if !session.IsOutcomeUnknown(err) {
		err = cmp.Or(err, handle.volume.writeLosses.reportLoss(handle))
	}
	return cmp.Or(handle.reportSyncFailure(), err)
}

// reportSyncFailure is reportFailure for a Sync, whose failure also counts as the report of the file's writeLoss.
func (handle *Handle) reportSyncFailure() error {
	err := handle.reportFailure()
	if err != nil {
		_ = handle.volume.writeLosses.reportLoss(handle) // The handle's own failure takes precedence.
	}
	return err
}

// saveWrites commits the file's buffer and gives up its write lease, unless pages need that.
func (handle *Handle) saveWrites() error {
	if !isWritable(handle.flags) {
		return nil
	}
	writer := handle.state.fileWriter.Load()
	if writer == nil { // An inherited handle can have a failure nevertheless.
		return handle.reportFailure()
	}
	writer.operation.Lock()
	defer writer.operation.Unlock()
	var err error
	switch {
	case handle.isReleased.Load() && writer.hasOverwriteWithout(handle): // The kernel's release can arrive after the next open.
	case writer.hasUnsavedState():
		err = writer.commitOrDiscard(writer.getReleaseMode())
		handle.hasRefusedClose.Store(session.IsOutcomeUnknown(err))
	case writer.Fence != 0:
		writer.setTimer(releaseDelay)
	}
	return cmp.Or(handle.reportFailure(), err)
}

// Flush is close(2) of one descriptor: it commits the buffered writes, and then releases the
// fcntl(2) locks of owner on the file. The handle stays usable.
func (handle *Handle) Flush(ctx context.Context, owner uint64) error {
	var err error
	if handle.continuesOverwrite(ctx) {
		err = handle.reportFailure()
	} else {
		err = handle.saveWrites()
	}
	_ = handle.CheckLockOwner(owner) // The handle keeps the failure.
	// Only the Release ends the handle's other locks, and no application gets that result. No call waits for a second refusal.
	lockErr := handle.releaseLocksAtClose(func(held lockOwner, _ *Handle) bool { return held == lockOwner{id: owner} }, err == nil)
	handle.state.forgetLostOwner(owner)
	return cmp.Or(err, handle.getLockFailure(), lockErr)
}

// Release ends the handle: it commits what was written since Flush, and releases the locks whose
// owner last locked through this handle.
func (handle *Handle) Release(context.Context) error {
	if handle.isReleased.Swap(true) {
		return syscall.EBADF
	}
	handle.volume.prefetcher.ObserveClose(&handle.stream, handle.opened)
	hasReportedFailure := handle.hasReportedFailure.Load() // No application gets the result of this call.
	err := handle.saveWrites()
	if !hasReportedFailure && handle.getStoreFailure() != nil { // A mapping has outlived the last close.
		handle.volume.lostWrites.recordLoss(handle.state.id)
	}
	lockErr := handle.releaseLocksAtClose(func(_ lockOwner, holder *Handle) bool { return holder == handle }, false)
	handle.closeState()
	return cmp.Or(err, handle.getLockFailure(), lockErr)
}
