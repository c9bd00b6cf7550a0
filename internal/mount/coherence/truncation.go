package coherence

import "math"

// From before the SETATTR of a truncation until it has dropped its pages, and likewise during fallocate(2), the kernel ignores
// all other sizes. It waits for each READ meanwhile.

// NoSize is the size of a SETATTR that changes only other attributes.
const NoSize = math.MaxUint64

type truncationState struct {
	// count counts the SETATTR requests in progress. The latest has size. That or an extension was last answered at finishedAt.
	count      int
	size       uint64
	finishedAt Instant
	// isSent states that the truncation may take effect at the owner at any time, and isApplied that it has.
	isSent, isApplied bool
	// isPending states that the kernel may still be applying the true size from the latest of resizeCount truncations and extensions.
	isPending   bool
	resizeCount uint64
}

// TruncationBegun states that a SETATTR with Size has arrived. TruncationFinished must follow.
type TruncationBegun struct {
	event
	Size uint64
}

// TruncationSent precedes the mutation.
type TruncationSent struct{ event }

// TruncationAnswered follows it, also after a failure.
type TruncationAnswered struct{ event }

// TruncationApplied follows a successful mutation, which has taken effect by ChangedAt.
type TruncationApplied struct {
	event
	ChangedAt Sequence
}

// TruncationFinished precedes the reply to the SETATTR.
type TruncationFinished struct{ event }

// AllocationFinished precedes the reply to a successful FALLOCATE.
type AllocationFinished struct {
	event
	// IsRaised states that the kernel has the new size already, so that the call waits for no READ.
	IsRaised bool
}

// ResizeDecided states whether a truncation or an extension leaves the kernel the marker, or has it apply the true size.
type ResizeDecided struct {
	event
	IsMarked bool
}

// LockedRequestReceived states that a request has the inode's lock, so that all earlier truncations and extensions have ended.
type LockedRequestReceived struct{ event }

func (file *File) handleTruncationEvent(now Instant, event Event) ActionSet {
	state := &file.truncation
	switch event := event.(type) {
	case TruncationBegun:
		state.count++
		state.size, state.isPending = event.Size, false
		file.own.extension = Extension{} // The inode's lock has ordered this call after that one.
		file.size.lowerBound = min(file.size.lowerBound, event.Size)
	case TruncationSent:
		state.isSent = true
	case TruncationAnswered:
		state.isSent = false
	case TruncationApplied:
		file.own.changedAt, file.own.end, state.isApplied = event.ChangedAt, 0, true
	case TruncationFinished:
		if state.isApplied {
			file.readable.removeSizesBelow(SizeMarker)
			file.addReadableSize(state.size)
		}
		state.count--
		state.finishedAt, state.isApplied = now, false
	case AllocationFinished:
		state.finishedAt, state.isPending = now, state.isPending && !event.IsRaised
	case ResizeDecided:
		state.isPending = !event.IsMarked
		state.resizeCount++
	case LockedRequestReceived:
		state.isPending = false
	}
	return 0
}

// HasAttributeChange reports whether a SETATTR is in progress.
func (file *File) HasAttributeChange() bool { return file.truncation.count > 0 }

// IsTruncating reports whether that has a size.
func (file *File) IsTruncating() bool {
	return file.HasAttributeChange() && file.truncation.size != NoSize
}

// IsTruncationSent reports whether a truncation may take effect at the owner at any time.
func (file *File) IsTruncationSent() bool { return file.truncation.isSent }

// IsTruncatedSince reports whether a SETATTR is in progress, or one or an extension was answered after start.
func (file *File) IsTruncatedSince(start Instant) bool {
	return file.HasAttributeChange() || file.truncation.finishedAt > max(start, 0)
}

// GetPendingResize returns the number of the truncation or extension that the kernel may still be applying, or 0.
func (file *File) GetPendingResize() uint64 {
	if !file.truncation.isPending {
		return 0
	}
	return file.truncation.resizeCount
}

// MayUndoTruncation reports whether value, whose read began at readAt, may be older and larger than a size that the kernel is applying.
func (file *File) MayUndoTruncation(value uint64, readAt Sequence) bool {
	state := &file.truncation
	return (state.isApplied || state.isPending) && file.IsChangedSince(readAt) && value > state.size
}
