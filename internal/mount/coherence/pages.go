package coherence

import "math"

// The kernel pads a short READ with zeros, and a thread can take that page before it reads the size. So the time at which
// a padded page was last dropped matters until those threads have run.

// DataVersion identifies the content of a file.
type DataVersion struct {
	Committed uint64
	// IsBuffered states that this mount's writes are applied on top.
	IsBuffered bool
}

type pageSet struct {
	// mayExist is set before each reply that fills pages, last at filledAt, and cleared before the pages are dropped.
	mayExist bool
	filledAt Instant
	// version is not newer than any page.
	version DataVersion
	// hasPadding states that the kernel may have a page that is padded with zeros. isPaddingIdle states
	// that the only handle is still being opened, so no thread holds that page or has read the size.
	hasPadding, isPaddingIdle bool
	// paddedSize is the lowest file size at which such a page was filled.
	paddedSize uint64
	// paddedOffset is that of the lowest such READ. unblockedAt is when a higher one was answered after it.
	paddedOffset uint64
	unblockedAt  Instant
	// droppedAt is when such a page, which a thread may still hold, was last dropped. No thread holds one that was dropped before settledAt.
	droppedAt, settledAt Instant
	// isDraining states that a READ past the announced size is answered at once.
	isDraining bool
}

// PagesFilled precedes the reply to a READ from Start to End of a file that has FileSize.
type PagesFilled struct {
	event
	Start, End, FileSize uint64
}

// ContentRead precedes the PagesFilled of bytes that have Version. IsWriting states that a write of this mount is in progress.
type ContentRead struct {
	event
	Version   DataVersion
	IsWriting bool
}

// VersionChecked states that the file has Version, and that the caller drops the pages if they have another one. IsWriting is that of ContentRead.
type VersionChecked struct {
	event
	Version   DataVersion
	IsWriting bool
}

// PagesWrittenBack states that pages have bytes that are not saved.
type PagesWrittenBack struct{ event }

// BufferDoubted states that unsaved bytes may have been discarded, which changes no data version.
type BufferDoubted struct{ event }

// OpenBegun precedes the steps of the open of a file's only handle.
type OpenBegun struct{ event }

// OpenFinished follows those, and precedes the open of any further handle.
type OpenFinished struct{ event }

// DropBegun precedes a drop of all pages. HasReads states that a READ is in progress.
type DropBegun struct {
	event
	HasReads bool
}

// PaddingDropBegun precedes a drop of the pages from GetPaddedSize on.
type PaddingDropBegun struct{ event }

// PaddingDropped follows the drop of a padded page.
type PaddingDropped struct{ event }

// ReadersSettled states that no thread holds a page whose drop had ended by DroppedAt.
type ReadersSettled struct {
	event
	DroppedAt Instant
}

// DrainBegun is the step of a revocation before its drop.
type DrainBegun struct{ event }

// DrainFinished must follow if the actions of that have DrainReads.
type DrainFinished struct{ event }

func (file *File) handlePageEvent(now Instant, event Event) ActionSet {
	pages := &file.pages
	switch event := event.(type) {
	case PagesFilled:
		file.recordFill(now, event)
	case ContentRead:
		if !pages.mayExist && !event.IsWriting {
			pages.version = event.Version
		}
		pages.version.IsBuffered = pages.version.IsBuffered || event.Version.IsBuffered
	case VersionChecked:
		isOutdated := file.HasOutdatedPages(event.Version, event.IsWriting)
		pages.version = event.Version
		return selectIf(isOutdated, DropPages)
	case PagesWrittenBack:
		pages.version.IsBuffered = true
	case BufferDoubted:
		if pages.version.IsBuffered {
			pages.version.Committed = math.MaxUint64
		}
	case OpenBegun:
		pages.isPaddingIdle = true
	case OpenFinished:
		pages.isPaddingIdle = false
	case DropBegun:
		return pages.beginDrop(now, event.HasReads)
	case PaddingDropBegun:
		hadPadding := pages.hasPadding
		pages.hasPadding = false
		return selectIf(hadPadding, DropPages|ReportPaddingDrop)
	case PaddingDropped:
		pages.droppedAt = now
	case ReadersSettled:
		pages.settledAt = event.DroppedAt
	case DrainBegun:
		// Those requests began under an earlier marker. If the kernel has ignored the latest lookup, they are below its size, and their zeros would be data.
		size := &file.size
		isLowered := size.markedAt != 0 && !size.isMarked && (size.mismatchCount == 0 || !file.IsUncertain())
		pages.isDraining = pages.hasPadding && isLowered
		return selectIf(pages.isDraining, DrainReads)
	case DrainFinished:
		pages.isDraining = false
	}
	return 0
}

func (file *File) recordFill(now Instant, fill PagesFilled) {
	pages := &file.pages
	pages.mayExist, pages.filledAt = true, now
	if fill.FileSize >= fill.End {
		return
	}
	file.addReadableSize(max(fill.FileSize, fill.Start)) // A short reply can lower the size.
	if !file.MayUsePadding() || fill.FileSize < pages.paddedSize {
		pages.paddedSize = fill.FileSize
	}
	if pages.hasPadding && fill.Start > pages.paddedOffset {
		pages.unblockedAt = now
	} else {
		pages.hasPadding, pages.paddedOffset = true, fill.Start
	}
	pages.isPaddingIdle = false
}

func (pages *pageSet) beginDrop(now Instant, hasReads bool) ActionSet {
	mustDrop, mayBeHeld := pages.mayExist || hasReads, pages.hasPadding && !pages.isPaddingIdle
	pages.mayExist, pages.hasPadding = false, false
	if mayBeHeld {
		pages.droppedAt = now // A write waits for this drop from now on.
	}
	return selectIf(mustDrop, DropPages) | selectIf(mayBeHeld, ReportPaddingDrop)
}

// MayHavePages reports whether a page was filled since the latest drop of all pages began.
func (file *File) MayHavePages() bool { return file.pages.mayExist }

// HasOutdatedPages reports whether a page may differ from a file that has version. isWriting is that of ContentRead.
func (file *File) HasOutdatedPages(version DataVersion, isWriting bool) bool {
	return file.pages.mayExist && (file.pages.version != version || isWriting)
}

// GetFillTime returns the time of the latest PagesFilled.
func (file *File) GetFillTime() Instant { return file.pages.filledAt }

// HasPaddedPage reports whether the kernel may have a page with zeros past the end of the file.
func (file *File) HasPaddedPage() bool { return file.pages.hasPadding }

// MayHoldDroppedPadding reports whether a thread may still hold such a page that was dropped.
func (file *File) MayHoldDroppedPadding() bool { return file.pages.droppedAt > file.pages.settledAt }

// MayUsePadding reports whether a thread may take or hold such a page.
func (file *File) MayUsePadding() bool { return file.pages.hasPadding || file.MayHoldDroppedPadding() }

// GetPaddedSize returns the lowest size of the file at which one of those pages was filled.
func (file *File) GetPaddedSize() uint64 { return file.pages.paddedSize }

// GetPaddingTimes returns when a padded page was last dropped, and when a reply last woke threads that may hold one.
func (file *File) GetPaddingTimes() (droppedAt, unblockedAt Instant) {
	return file.pages.droppedAt, file.pages.unblockedAt
}

// IsDraining reports whether a READ past the announced size must be answered at once, as empty.
func (file *File) IsDraining() bool { return file.pages.isDraining }
