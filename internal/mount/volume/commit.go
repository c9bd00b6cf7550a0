package volume

import (
	"cmp"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// commitMode selects what a commit sends. Each mode includes the one before it.
type commitMode int

const (
	// commitCreateOnly commits a buffered create, without the bytes in the file's buffer.
	commitCreateOnly commitMode = iota
	// commitAndKeep commits the bytes too. It releases the lease only together with a buffered create.
	commitAndKeep
	// commitAndRelease also releases the write lease, unless pages need that. It gives up bytes that the owner rejects.
	commitAndRelease
)

// runCommit is commitBuffer for a caller that does not hold operation.
func (writer *fileWriter) runCommit(mode commitMode) error {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	return writer.commitBuffer(mode)
}

// commitForSync is runCommit for a Sync, which returns its error to the application.
func (writer *fileWriter) commitForSync() error {
	writer.operation.Lock()
	defer writer.operation.Unlock()
	err := writer.commitBuffer(commitAndKeep)
	if err != nil && !session.IsOutcomeUnknown(err) && writer.buffer.IsDirty() {
		writer.isRejectionReported = true
	}
	return err
}

// commitOrDiscard is commitBuffer for a call that may come from a handle without unsaved bytes. Losing the
// buffer to a fence is not its error: every handle that wrote to it has the failure. A lost create is,
// because the file is then gone.
func (writer *fileWriter) commitOrDiscard(mode commitMode) error {
	isCreate := writer.pending != nil
	if err := writer.commitBuffer(mode); isCreate || writer.Fence != 0 || !errors.Is(err, session.ErrFenced) {
		return err
	}
	return nil
}

// hasUnsavedState reports whether a close must wait for a commit. The caller holds operation.
func (writer *fileWriter) hasUnsavedState() bool {
	return writer.pending != nil || writer.buffer.IsDirty()
}

// commitInBackground is the timer's action.
func (writer *fileWriter) commitInBackground() {
	mode, delay := commitAndRelease, commitInterval
	switch {
	case writer.pending != nil && !writer.isUncertain:
		mode, delay = commitCreateOnly, commitInterval-createDelay
	case writer.isReleaseDue():
		writer.split.dueFence = 0
	case writer.hasUnsavedState() || writer.isMapped():
		mode = commitAndKeep
	default:
		mode = writer.getReleaseMode()
	}
	// Handles learn of lost bytes from their failure field, and of a refusal from their own commit.
	if err := writer.commitBuffer(mode); writer.Fence != 0 && !session.IsOutcomeUnknown(err) {
		writer.setTimer(delay)
	}
}

// commitAttempt is a mutation with the commit that it carries, which is empty for a bare create.
type commitAttempt struct {
	mutation *pb.Mutation
	commit   *pb.CommitWrite
	// dataVersion is that of the file after the commit, or 0 if it has none of the buffer's bytes.
	dataVersion uint64
}

// commitBuffer sends what mode selects, as one mutation. The caller holds operation.
func (writer *fileWriter) commitBuffer(mode commitMode) error {
	if err := writer.confirmAttempt(); err != nil {
		return writer.handleFailure(mode, err, false)
	}
	if writer.Fence == 0 || writer.pending == nil && (mode == commitCreateOnly || mode == commitAndKeep && !writer.buffer.IsDirty()) {
		return nil
	}
	var change *pb.ContentChange
	var base *pb.Inode
	var err error
	if mode != commitCreateOnly && writer.buffer.IsDirty() {
		change, base, err = writer.buildChange()
	}
	if err != nil {
		return writer.handleFailure(mode, err, false)
	}
	isCreate, attempt := writer.pending != nil, writer.buildAttempt(mode, change)
	if change != nil {
		attempt.dataVersion = max(base.GetDataVersion(), firstDataVersion) + 1
	}
	if _, err := writer.volume.sendMutation(writer.volume.background, attempt.mutation); err != nil {
		if session.IsOutcomeUnknown(err) {
			if writer.isUncertain = true; isCreate || change != nil {
				writer.unconfirmed = &attempt
			}
		}
		return writer.handleFailure(mode, err, isCreate)
	}
	if content := attempt.commit.Change.GetInlineContent(); content != nil {
		writer.volume.session.SetContent(writer.state.id, max(base.GetDataVersion(), firstDataVersion)+1, content)
	}
	writer.finishCommit(&attempt)
	return nil
}

func (writer *fileWriter) buildAttempt(mode commitMode, change *pb.ContentChange) commitAttempt {
	commit := &pb.CommitWrite{Fence: writer.Fence, Change: change, Release: mode == commitAndRelease && writer.beginRelease()}
	commit.HasPages = writer.isMapped()
	if writer.pending == nil {
		mutation := newCommitMutation(writer.state.id, commit)
		if change.GetIsReplacement() {
			mutation.Credentials = writer.truncatingCaller
		}
		return commitAttempt{mutation: mutation, commit: commit}
	}
	if change == nil {
		commit.Change = writer.pending.content
	} else {
		// The first fsync of a new file is nearly always its last write, so a separate release would cost
		// most saves another log entry. A further write acquires the lease again.
		commit.Release = (mode == commitAndRelease || !writer.split.isInProgress()) && writer.beginRelease()
	}
	return commitAttempt{mutation: writer.pending.buildMutation(commit), commit: commit}
}

// finishCommit forgets what the owner has accepted.
func (writer *fileWriter) finishCommit(attempt *commitAttempt) {
	commit := attempt.commit
	writer.mutex.Lock()
	writer.stores.lastOwnVersion = max(writer.stores.lastOwnVersion, attempt.dataVersion)
	writer.mutex.Unlock()
	writer.isUncertain = false
	writer.clearPending()
	if commit.Change != nil {
		writer.resetBuffer()
	} else if !writer.buffer.IsDirty() {
		clear(writer.unsavedHandles) // The creator had nothing but the create to lose.
	}
	if commit.Release {
		writer.endLease()
	}
}

// confirmAttempt asks the owner for the outcome of the unconfirmed commit, if there is one. It fails only
// if that stays unknown. No write has been accepted since the attempt.
func (writer *fileWriter) confirmAttempt() error {
	attempt, volume := writer.unconfirmed, writer.volume
	if attempt == nil {
		return nil
	}
	err := volume.session.ConfirmCommit(volume.background, attempt.mutation, func(affected []uint64) {
		volume.config.Invalidator.PrepareMutation(affected, nil)
	})
	if writer.pending != nil && errors.Is(err, syscall.ESTALE) {
		// The directory has been freed with its outcomes. The file may have been moved out of it.
		_, err = volume.session.Read(volume.background, writer.state.id, session.Query{Uncached: true})
	}
	if session.IsOutcomeUnknown(err) {
		return err
	}
	writer.unconfirmed, writer.isUncertain = nil, false
	if err == nil {
		writer.finishCommit(attempt)
	}
	return nil
}

// handleFailure decides what survives a failed commit. isCreate states that the owner was asked to
// create the file.
func (writer *fileWriter) handleFailure(mode commitMode, cause error, isCreate bool) error {
	switch {
	case session.IsOutcomeUnknown(cause):
		writer.refusalCount.Add(1)
		writer.setTimer(commitRetryDelay)
	case isCreate || errors.Is(cause, session.ErrFenced) || errors.Is(cause, syscall.ESTALE):
		return writer.abandonLease(cause)
	case mode == commitAndRelease && writer.buffer.IsDirty():
		// Other mounts may be waiting for the lease, and a retry would fail again.
		if writer.hasOnlyUnacknowledgedChange && writer.lastMappableHandle == 0 { // A store into a mapping has no call that could fail.
			clear(writer.unsavedHandles)
		}
		writer.commitRegainableBytes(cause)
		writer.discardBuffer(cause)
		_ = writer.commitBuffer(commitAndRelease) // The loss is the error to report.
	}
	return cause
}

// abandonLease forgets a lease that has ended. It returns cause only if that loses something.
func (writer *fileWriter) abandonLease(cause error) error {
	if !writer.hasUnsavedState() {
		cause = nil
	}
	writer.discardBuffer(cause)
	if pending := writer.pending; pending != nil {
		directory := pending.create.Directory
		writer.volume.lostCreates.recordLoss(directory)
		writer.clearPending()
		writer.volume.config.Invalidator.PrepareMutation([]uint64{directory}, []Name{{directory, string(pending.create.Name)}})
	}
	writer.endLease()
	return cause
}

// buildChange returns the change that commits the buffer, and the inode that it applies to.
func (writer *fileWriter) buildChange() (change *pb.ContentChange, base *pb.Inode, err error) {
	var size uint64
	var fragmented []filebuffer.Range
	isHeld, err := writer.viewBuffer(writer.volume.background, session.Query{}, func(view session.View, buffer *filebuffer.Buffer) {
		base, size, fragmented = view.Inode, buffer.GetSize(view.Inode), buffer.ListFragmentedRanges(view.Inode)
	})
	if !isHeld {
		return nil, nil, cmp.Or(err, session.ErrFenced)
	}
	if size <= fragment.MaxInlineLength {
		content, err := writer.readRange(filebuffer.Range{End: size})
		return &pb.ContentChange{
			TruncateSize: new(uint64), InlineContent: content, Size: size, MtimeNs: writer.buffer.GetModificationTime(), IsReplacement: writer.buffer.IsTruncated(),
		}, base, err
	}
	for _, region := range fragmented {
		// Compaction is optional: the commit must not depend on old extents being readable.
		if writer.rewriteRange(region) != nil {
			break
		}
	}
	change, err = writer.uploadAll(base)
	return change, base, err
}

func (writer *fileWriter) readRange(region filebuffer.Range) ([]byte, error) {
	content := make([]byte, region.End-region.Start)
	result, err := writer.volume.readFile(writer.volume.background, writer.state.id, content, region.Start, nil, nil)
	if err == nil && !result.attributes.IsBuffered {
		err = session.ErrFenced
	}
	return content, err
}

func (writer *fileWriter) rewriteRange(region filebuffer.Range) error {
	content, err := writer.readRange(region)
	if err == nil {
		err = writer.waitForSpace()
	}
	if err == nil {
		writer.mutex.Lock()
		defer writer.mutex.Unlock()
		writer.writeLocked(content, region.Start, writer.buffer.GetModificationTime())
	}
	return err
}
