package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// commitInterval is the longest time that a write stays uncommitted. A lease that was not
	// written under for one interval is released.
	commitInterval = 5 * time.Second
	// releaseDelay defers the release after a close with nothing to commit, so that a rename that
	// follows is not queued behind it.
	releaseDelay = 25 * time.Millisecond
	// maxStreamGap separates the writes of a stream, for which the owner keeps the lease from other sites for a moment.
	maxStreamGap = 25 * time.Millisecond
	// discardInvalidationTimeout is how long the failure of a commit waits for the kernel to drop the discarded bytes.
	discardInvalidationTimeout = 2 * time.Second
	// maxBufferedSlices bounds the cost of one write to a buffer, and the size of one commit.
	maxBufferedSlices = 16 << 10
)

// fileWriter is this mount's write lease on one file, with the writes that it has buffered.
// Unless a field says otherwise, it changes under both locks of writeLease, so either one allows reading.
type fileWriter struct {
	writeLease
	// buffer is empty while fence is 0. It is replaced when it is committed or discarded. Uploads
	// change its content under mutex alone.
	buffer *filebuffer.Buffer
	// pending is not nil until a buffered create has been committed.
	pending *pendingCreate
	// generation increases when buffer is replaced, or fence or pending is cleared.
	generation uint64
	// uploads and partial are guarded by mutex.
	partial partialWrite
	uploads uploadState
	stores  storeLease

	// These are guarded by operation.
	// isUncertain states that the outcome of a mutation under this lease is unknown. No write is
	// accepted until a later mutation has been answered, which rules out a delayed copy of it.
	isUncertain bool
	// unconfirmed is that mutation if it was to save bytes or the create. No other commit is sent, and
	// the lease is not forgotten, until the owner has told its outcome.
	unconfirmed *commitAttempt
	// unsavedHandles have written since the last commit.
	unsavedHandles map[*Handle]struct{}
	// changeCount is the number of changes in the buffer.
	changeCount int
	// truncatingCaller has made the latest buffered truncation. The trash entry of its commit names that user.
	truncatingCaller *pb.Credentials
	// isRejectionReported states that a Sync has failed because the buffer was rejected, and that no change has followed.
	isRejectionReported bool
	// hasOnlyUnacknowledgedChange states that the call of the buffer's only change waits for the commit. Its error then loses nothing.
	hasOnlyUnacknowledgedChange bool
	// lastMappableHandle is the file's handleCount when the buffer last received stores of a memory mapping, or 0 if it has none.
	lastMappableHandle uint64
	// lastChange is when the previous change returned. runLength counts the latest changes that were less than maxStreamGap apart.
	lastChange clock.Instant
	runLength  int
	// runBytes counts the bytes of those changes.
	runBytes int
	turn     writeTurn
	split    splitWriteState
}

func (volume *Volume) getFileWriter(state *inodeState) *fileWriter {
	return loadOrCreate(&state.fileWriter, func() *fileWriter {
		writer := &fileWriter{buffer: new(filebuffer.Buffer), unsavedHandles: map[*Handle]struct{}{}}
		writer.volume, writer.state, writer.onTimer = volume, state, writer.commitInBackground
		writer.onAcquisition = writer.stores.recordAcquisition
		writer.uploads.changed = sync.NewCond(&writer.mutex)
		return writer
	})
}

// adoptFirstLease adopts the lease that came with the creation of the file.
func (writer *fileWriter) adoptFirstLease() {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.adoptLocked(firstFence) {
		writer.setTimer(commitInterval)
	}
}

// acquireFileLease is acquireLease for a file. The caller holds operation, and no lease.
func (writer *fileWriter) acquireFileLease(ctx context.Context, caller *pb.Credentials, acquire *pb.AcquireWrite, lockLossCount uint64) error {
	if acquire.IsOptional && writer.volume.contendedFiles.Contains(writer.state.id) {
		return errContended
	}
	requestedAt := clock.Now()
	granted, err := writer.acquireLease(ctx, caller, acquire, lockLossCount)
	if granted != nil {
		writer.turn = newWriteTurn(requestedAt)
		writer.setTimer(commitInterval)
	} else if acquire.IsOptional && errors.Is(err, syscall.EBUSY) {
		return errContended
	}
	return err
}

// getAuthority returns the fragment and the fence of the write lease that the buffer relies on:
// the directory's until the file exists.
func (writer *fileWriter) getAuthority() (id, fence uint64) {
	if pending := writer.pending; pending != nil {
		return pending.create.Directory, pending.create.DirectoryFence
	}
	return writer.state.id, writer.Fence
}

// resolveView returns the committed state of the file, given a view of the authority. isHeld is
// false if the lease has ended.
func (writer *fileWriter) resolveView(authority session.View) (view session.View, isHeld bool) {
	_, fence := writer.getAuthority()
	isHeld = writer.volume.isWriterOf(authority.Inode, fence)
	if writer.pending != nil {
		authority.Inode, authority.Content = writer.pending.inode, writer.pending.content.GetInlineContent()
	}
	if isHeld {
		authority.Inode, authority.Content = writer.buffer.ApplyTruncation(authority.Inode, authority.Content)
	}
	return authority, isHeld
}

// readAuthority returns a view of id whose writer is current. A path pin has none, which would look like a fence.
func (volume *Volume) readAuthority(ctx context.Context, id uint64, query session.Query) (session.View, error) {
	view, err := volume.session.Read(ctx, id, session.Query{Content: query.Content, Uncached: query.Uncached, IsExact: true})
	if err == nil && view.IsPinned {
		view, err = volume.session.Read(ctx, id, session.Query{Uncached: true, IsExact: true})
	}
	if err == nil && view.IsPinned {
		err = fmt.Errorf("the owner of %s does not answer: %w", fragment.Format(id), syscall.EHOSTUNREACH)
	}
	return view, err
}

// viewBuffer is Volume.viewInode while the write lease is held. If it is not, isConsumed is false.
func (writer *fileWriter) viewBuffer(ctx context.Context, query session.Query, consume func(session.View, *filebuffer.Buffer)) (isConsumed bool, err error) {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	for writer.Fence != 0 {
		authority, _ := writer.getAuthority()
		view, isCached := writer.volume.session.PeekKept(authority, query.Content)
		if !isCached || query.Uncached {
			generation := writer.generation
			writer.mutex.Unlock()
			view, err = writer.volume.readAuthority(ctx, authority, query)
			writer.mutex.Lock()
			if err != nil {
				return false, err
			}
			if writer.generation != generation {
				continue // view may lack bytes that have left the buffer since.
			}
		}
		view, isHeld := writer.resolveView(view)
		if isHeld {
			consume(view, writer.buffer)
		}
		return isHeld, nil
	}
	return false, nil
}

// changeBuffer acquires the write lease if necessary, and calls change under mutex with the
// committed inode. With isLeaseOptional, it can fail with errContended. The caller holds operation.
func (writer *fileWriter) changeBuffer(ctx context.Context, handle *Handle, isLeaseOptional bool, change func(base *pb.Inode) error) error {
	mayBePart, err := writer.beginWritePart(ctx)
	if err != nil {
		return err
	}
	for {
		if err := writer.prepareChange(ctx, handle, isLeaseOptional && !mayBePart); err != nil {
			return err
		}
		if err := getMandatoryAccess(ctx, writer.state.id).fetchLocks(ctx, writer.volume, writer.state.id); err != nil {
			return err
		}
		if err := CheckPrecondition(ctx); err != nil {
			return err
		}
		if leased := writer.peekLeasedInode(); leased != nil {
			if err := handle.verifyChange(ctx, leased); err != nil {
				return err
			}
			RunWriteHook(ctx) // The lease can end while it waits.
			if base := writer.peekLeasedInode(); base != nil {
				return writer.applyChange(ctx, handle, base, change)
			}
		}
		unleased, err := writer.revalidateLease(ctx)
		if err != nil {
			return err
		}
		if unleased != nil {
			if err := handle.verifyChange(ctx, unleased); err != nil {
				return err
			}
			// The read lease is withheld for another mount's mutation, which may be waiting for the
			// write lease. The change needs none if it is committed before it is acknowledged.
			RunWriteHook(ctx)
			return writer.applyAndCommit(ctx, handle, unleased, change)
		}
	}
}

// applyAndCommit is applyChange for a change that is committed before its call returns.
func (writer *fileWriter) applyAndCommit(ctx context.Context, handle *Handle, base *pb.Inode, change func(base *pb.Inode) error) error {
	writer.hasOnlyUnacknowledgedChange = !writer.hasUnsavedState()
	defer func() { writer.hasOnlyUnacknowledgedChange = false }()
	return cmp.Or(writer.applyChange(ctx, handle, base, change), writer.commitBuffer(writer.getReleaseMode()))
}

// peekLeasedInode returns the committed inode if the write lease and a read lease are held, and otherwise nil.
func (writer *fileWriter) peekLeasedInode() *pb.Inode {
	authority, _ := writer.getAuthority()
	view, isCached := writer.volume.session.PeekKept(authority, false)
	if view, isHeld := writer.resolveView(view); isCached && isHeld {
		return view.Inode
	}
	return nil
}

func (writer *fileWriter) applyChange(ctx context.Context, handle *Handle, base *pb.Inode, change func(base *pb.Inode) error) error {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	oldSize := writer.buffer.GetSize(base)
	err := writer.applyWritePart(ctx, base, change)
	if size := writer.buffer.GetSize(base); size > oldSize {
		ReportExtension(ctx, size)
	}
	if err == nil && writer.buffer.IsDirty() {
		writer.unsavedHandles[handle] = struct{}{}
		writer.changeCount++
		writer.isRejectionReported = false
	}
	return err
}

// prepareChange waits for space in the buffer and acquires the lease.
func (writer *fileWriter) prepareChange(ctx context.Context, handle *Handle, isLeaseOptional bool) error {
	lockLossCount := writer.state.getLockLossCount()
	err := cmp.Or(handle.getFailure(), writer.volume.checkOpen())
	switch {
	case err != nil:
	case writer.isUncertain:
		err = cmp.Or(writer.commitOrDiscard(commitAndRelease), handle.getFailure())
	case writer.pending != nil && writer.pending.content != nil:
		err = writer.commitBuffer(commitCreateOnly)
	case writer.getSliceCount() >= maxBufferedSlices:
		err = writer.commitBuffer(commitAndKeep)
	default:
		err = writer.waitForSpace()
	}
	if err == nil && writer.Fence == 0 {
		err = writer.acquireFileLease(ctx, handle.caller, &pb.AcquireWrite{IsStreaming: writer.runLength > 1, IsOptional: isLeaseOptional}, lockLossCount)
	}
	if errors.Is(err, errLockLost) && handle.getFailure() == nil {
		return writer.prepareChange(ctx, handle, isLeaseOptional) // The lost locks were those of other handles.
	}
	return err
}

func (writer *fileWriter) getSliceCount() int {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	return writer.buffer.GetSliceCount()
}

// revalidateLease renews the read lease that a write needs, or finds that the write lease has ended.
// It returns the inode if the write lease is held and the read lease is withheld.
func (writer *fileWriter) revalidateLease(ctx context.Context) (unleased *pb.Inode, err error) {
	if writer.Fence == 0 {
		return nil, nil
	}
	if writer.pending != nil {
		return nil, writer.commitBuffer(commitCreateOnly)
	}
	view, err := writer.volume.session.Read(ctx, writer.state.id, session.Query{IsExact: true})
	switch {
	case err != nil:
		return nil, err
	case !writer.volume.isWriterOf(view.Inode, writer.Fence):
		writer.discardBuffer(session.ErrFenced)
		writer.endLease()
	case view.Expiry == 0:
		view, _ = writer.resolveView(view)
		return view.Inode, nil
	}
	return nil, nil
}

// resetBuffer replaces the buffer by an empty one.
func (writer *fileWriter) resetBuffer() {
	clear(writer.unsavedHandles)
	writer.lastMappableHandle, writer.changeCount, writer.isRejectionReported = 0, 0, false
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.buffer, writer.uploads.failed, writer.uploads.err = new(filebuffer.Buffer), nil, nil
	writer.generation++
	writer.updateDirtyBytesLocked()
}

// discardBuffer loses the unsaved writes, and reports that to the handles that made them and to the Sync of the others.
func (writer *fileWriter) discardBuffer(cause error) {
	if cause != nil && len(writer.unsavedHandles) > 0 {
		writer.state.recordLossTime()
		if writer.isRejectionReported {
			writer.volume.writeLosses.recordReportedLoss(writer.state, cause)
		} else {
			writer.volume.writeLosses.recordLoss(writer.state.id, cause)
		}
	}
	for handle := range writer.unsavedHandles {
		if cause == nil {
			break
		}
		writer.volume.unreportedLosses.Store(handle, fmt.Errorf("writes to %q were discarded: %w", writer.formatPath(), cause))
		handle.failure.Store(&cause)
		if handle.hasRefusedClose.Load() {
			writer.volume.lostWrites.recordLoss(writer.state.id)
		}
	}
	if writer.lastMappableHandle != 0 && cause != nil {
		writer.volume.recordStoreLoss(writer.state, cause, writer.lastMappableHandle)
	}
	if len(writer.unsavedHandles) > 0 {
		writer.volume.logger.Error("discarded unsaved writes", "path", writer.formatPath(), "error", cause)
	}
	hadBytes := writer.buffer.IsDirty()
	if writer.resetBuffer(); hadBytes {
		writer.invalidateDiscardedBytes()
	}
}

// invalidateDiscardedBytes removes them from the kernel. A truncation that waits for the caller can delay that until its reply.
func (writer *fileWriter) invalidateDiscardedBytes() {
	writer.recordDiscard()
	invalidated := make(chan struct{})
	go func() {
		defer close(invalidated)
		writer.volume.config.Invalidator.InvalidateFragments([]uint64{writer.state.id})
	}()
	select {
	case <-invalidated:
	case <-time.After(discardInvalidationTimeout):
	}
}

func (writer *fileWriter) formatPath() string {
	if pending := writer.pending; pending != nil {
		return writer.volume.session.FormatChildPath(pending.create.Directory, string(pending.create.Name))
	}
	return writer.volume.session.FormatPath(writer.state.id)
}

// endLease forgets the lease. The buffer must be empty.
func (writer *fileWriter) endLease() {
	writer.isUncertain = false
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.generation++
	writer.endLocked()
}
