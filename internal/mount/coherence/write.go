package coherence

// No recall precedes this mount's own writes, and the kernel raises its size only when the writing thread runs after the reply.

type ownChanges struct {
	// changedAt is when this mount's latest write, extension or truncation took effect.
	changedAt Sequence
	// end is the highest end of its writes and extensions since the marker was set.
	end       uint64
	extension Extension
}

// Extension is the latest extension of a file by a write of this mount. The zero value states that the kernel has applied it.
type Extension struct {
	End       uint64
	Thread    uint32
	AppliedAt Sequence
}

// FileExtended states that a write has extended the buffered file. It precedes each read of that size.
type FileExtended struct {
	event
	Extension
}

// ExtensionSettled states that the kernel needs no notification of Extension: it has the size, or the file has lost it again.
type ExtensionSettled struct {
	event
	Extension
}

// WriteFinished precedes the reply to a write that has taken effect at ChangedAt. The kernel then raises its size to End.
type WriteFinished struct {
	event
	End        uint64
	ReceivedAt Instant
	ChangedAt  Sequence
	// IsMisplaced states that the bytes went to another offset, so that the file never had End as its size.
	IsMisplaced bool
	// IsRaiseDelayed states that a further part or a commit may precede that step. With NeedsCommit, the request can still fail.
	IsRaiseDelayed, NeedsCommit bool
	// HasLock states that the call is known to hold the inode's lock. HasWriters is that of MarkerSet.
	HasLock, HasWriters bool
}

// WriteCommitted follows a WriteFinished whose actions had AwaitCommit.
type WriteCommitted struct {
	event
	End uint64
}

func (file *File) handleWriteEvent(now Instant, event Event) ActionSet {
	switch event := event.(type) {
	case FileExtended:
		if !file.size.isMarked && event.End > file.size.lowerBound {
			file.own.extension = event.Extension
		}
	case ExtensionSettled:
		if file.own.extension == event.Extension {
			file.own.extension = Extension{}
		}
	case WriteFinished:
		return file.finishWrite(now, event)
	case WriteCommitted:
		file.readable.removeSizesBelow(event.End)
	}
	return 0
}

func (file *File) finishWrite(now Instant, write WriteFinished) ActionSet {
	size, end := &file.size, write.End
	// An asynchronous write holds the lock, and raises the size, only if it was an extension when it was submitted. That may have been before a decrease.
	hasLock := write.HasLock || !file.mayHaveReached(end)
	mayPrecedeDecrease := size.decreasedAt != 0 && write.ReceivedAt < size.decreasedAt.addDuration(ReplyMargin)
	mayStayBelow := !write.IsMisplaced && !size.isMarked && end > size.lowerBound && mayPrecedeDecrease
	file.own.changedAt, file.pages.version.IsBuffered = write.ChangedAt, true
	file.setAnnounced(max(size.announced, end))
	file.addReadableSize(end)
	if write.IsMisplaced {
		size.marker = max(size.marker, end)
		size.recordExcess(end, now.addDuration(ReplyMargin))
		if write.HasWriters { // The next part of the call starts there.
			file.former.addSize(end)
		}
	} else {
		file.own.end = max(file.own.end, end)
	}
	if !write.IsMisplaced && !mayStayBelow && !write.IsRaiseDelayed {
		size.lowerBound = max(size.lowerBound, end)
	}
	if hasLock && !write.NeedsCommit {
		file.readable.removeSizesBelow(end)
	}
	return selectIf(mayStayBelow, RaiseSize) | selectIf(hasLock && write.NeedsCommit, AwaitCommit)
}

// IsChangedSince reports whether a write, an extension or a truncation of this mount has taken effect after start.
func (file *File) IsChangedSince(start Sequence) bool { return file.own.changedAt > start }

// GetExtension returns the extension that the kernel may lack, or the zero value.
func (file *File) GetExtension() Extension { return file.own.extension }
