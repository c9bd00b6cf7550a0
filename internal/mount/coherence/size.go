package coherence

import (
	"slices"
	"time"
)

// The kernel ignores the size in any reply that has raced with a notification or with another reply. So a size is raised by a
// notification, which is certain, and lowered by a lookup whose effect is read back.

const (
	// A request fails after minMismatchCount ignored lookups in a row that span MismatchTimeout.
	minMismatchCount = 20
	// MismatchTimeout is the time that a truncation gets to drop its pages.
	MismatchTimeout = 2 * time.Second
)

type sizeBounds struct {
	// lowerBound is at most the kernel's size.
	lowerBound uint64
	// announced is the size that the kernel was last sent.
	announced uint64
	// The kernel's size is at most announced, or excessSize if it has ignored a decrease. Only a lookup
	// that ends after uncertainUntil can show that it has not.
	excessSize     uint64
	uncertainUntil Instant
	// pendingRaises has the size of each notification in progress.
	pendingRaises []uint64
	// raisedAheadAt is when the kernel last got a size before the file did.
	raisedAheadAt Sequence
	// loweringCount counts the decreases of announced. The latest was at decreasedAt.
	loweringCount uint64
	decreasedAt   Instant
	// isMarked states that no reply has replaced the marker, which was last set at markedAt.
	isMarked bool
	markedAt Instant
	// marker is the highest size that the kernel was given as a marker, or by an append at one.
	marker uint64
	// imposedUntil is the time by which the kernel has applied the replies that would replace even a later marker.
	imposedUntil Instant
	// Lookups have been ignored mismatchCount times in a row, first at mismatchedAt.
	mismatchCount int
	mismatchedAt  Instant
	// loweredAt is the start of the latest one that was not. The kernel had finished all earlier truncations.
	loweredAt Instant
}

// ReplyPrepared precedes a reply with Size, which was read from ReadAt on.
type ReplyPrepared struct {
	event
	Size   uint64
	ReadAt Sequence
	// IsIgnored states that a notification makes the kernel ignore the reply.
	IsIgnored bool
	// IsRevocable states that the kernel ignores the reply after a later marker, and that a recall would set one if the file has users.
	IsRevocable bool
}

// SizeImposed precedes a reply whose Size the kernel stores at an unknown time, even after a later marker.
type SizeImposed struct {
	event
	Size uint64
}

// ImposedSizeStored states that the kernel may have stored the Size of a SizeImposed after any later size.
type ImposedSizeStored struct {
	event
	Size uint64
}

// RaiseBegun precedes a notification of Size. AheadAt is 0 unless the file does not have that size yet. RaiseFinished must follow.
type RaiseBegun struct {
	event
	Size    uint64
	AheadAt Sequence
}

// RaiseFinished follows the notification of a RaiseBegun.
type RaiseFinished struct {
	event
	Size uint64
}

// RaiseSent follows a notification of Size that has also made the kernel ignore older replies. It was chosen at LoweringCount.
type RaiseSent struct {
	event
	Size, LoweringCount uint64
	IsStored            bool
}

// MarkerSet precedes a notification of GetMarker, or follows that of the watchdog. HasWriters states that the file is open for writing.
type MarkerSet struct {
	event
	HasWriters bool
}

// MarkerDoubted states that the file has had no users, so that a reply may have replaced the marker.
type MarkerDoubted struct{ event }

// LookupFinished reports the KernelSize after lookups that began at StartedAt, and that had to lower it to ExpectedSize.
type LookupFinished struct {
	event
	ExpectedSize, KernelSize uint64
	StartedAt                Instant
	// IsRecalled states that a revocation has overlapped them. IsWriting states that a write has the inode's lock.
	IsRecalled, IsWriting bool
}

func (file *File) handleSizeEvent(now Instant, event Event) ActionSet {
	size := &file.size
	switch event := event.(type) {
	case ReplyPrepared:
		return file.recordReply(now, event)
	case SizeImposed:
		return file.imposeSize(now, event.Size)
	case ImposedSizeStored:
		size.lowerBound = min(size.lowerBound, event.Size)
		file.recordExcessAboveAnnounced(now, event.Size)
	case RaiseBegun:
		file.setAnnounced(max(size.announced, event.Size))
		file.addReadableSize(event.Size)
		size.pendingRaises, size.raisedAheadAt = append(size.pendingRaises, event.Size), max(size.raisedAheadAt, event.AheadAt)
	case RaiseFinished:
		if index := slices.Index(size.pendingRaises, event.Size); index >= 0 { // A FORGET may have replaced the File.
			size.pendingRaises = slices.Delete(size.pendingRaises, index, index+1)
		}
		file.recordExcessAboveAnnounced(now, event.Size)
	case RaiseSent:
		// The kernel applies the size of a truncation whatever has happened since its request.
		mayBeLowered := file.IsTruncatedSince(now.addDuration(-ReplyMargin)) || size.loweringCount != event.LoweringCount
		if event.IsStored && !mayBeLowered {
			size.lowerBound = max(size.lowerBound, event.Size)
		} else {
			size.recordExcess(event.Size, now)
		}
	case MarkerSet:
		return file.setMarker(now, event.HasWriters)
	case MarkerDoubted:
		size.isMarked = false
	case LookupFinished:
		return file.finishLookup(now, event)
	}
	return 0
}

// setAnnounced is the only function that changes announced.
func (file *File) setAnnounced(value uint64) {
	if value != file.size.announced {
		file.readable.addSize(file.size.announced)
	}
	file.size.announced = value
}

// announceSize records a reply that the kernel may store or ignore.
func (file *File) announceSize(now Instant, value uint64) {
	size := &file.size
	if value < size.announced {
		size.loweringCount++
		size.decreasedAt = now
		size.recordExcess(size.announced, now)
	}
	file.setAnnounced(value)
	size.lowerBound, size.isMarked = min(size.lowerBound, value), false
}

// recordExcess records that the kernel may have value as its size, or store it until deadline.
func (size *sizeBounds) recordExcess(value uint64, deadline Instant) {
	size.excessSize, size.uncertainUntil = max(size.excessSize, value), max(size.uncertainUntil, deadline)
}

func (file *File) recordExcessAboveAnnounced(now Instant, value uint64) {
	if value > file.size.announced {
		file.size.recordExcess(value, now)
	}
}

func (file *File) recordReply(now Instant, reply ReplyPrepared) ActionSet {
	value := reply.Size
	file.addReadableSize(value)
	if reply.IsIgnored { // The kernel stores it all the same if it has just evicted the inode.
		file.size.lowerBound = min(file.size.lowerBound, value)
		return 0
	}
	// A change of this mount has overtaken the reply. The kernel ignores the reply, or applies that change after it.
	if file.IsChangedSince(reply.ReadAt) {
		value = max(value, file.own.end)
		if file.size.announced < SizeMarker {
			value = file.size.announced
		}
	}
	if !reply.IsRevocable || value >= SizeMarker {
		return file.imposeSize(now, value)
	}
	file.announceSize(now, value)
	return 0
}

func (file *File) imposeSize(now Instant, value uint64) ActionSet {
	if value >= SizeMarker {
		file.setAnnounced(value)
		return ScheduleRestoration
	}
	file.size.imposedUntil = now.addDuration(ReplyMargin)
	file.announceSize(now, value)
	return ScheduleMarker
}

func (file *File) setMarker(now Instant, hasWriters bool) ActionSet {
	size := &file.size
	if hasWriters && !file.pages.isPaddingIdle {
		file.former.addSize(size.announced)
	}
	size.marker, size.isMarked, size.markedAt = max(size.marker, SizeMarker), true, now
	file.setAnnounced(size.marker)
	file.own.end, file.own.extension = 0, Extension{}
	return ScheduleRestoration | selectIf(now < size.imposedUntil, ScheduleMarker)
}

// finishLookup counts the ignored lookups. The kernel ignores all of them until a truncation has dropped its pages, which
// waits for the READ that needs them. Only a failure of that READ ends the wait. Other causes pass, so they restart the count.
func (file *File) finishLookup(now Instant, lookup LookupFinished) ActionSet {
	size := &file.size
	if lookup.KernelSize <= lookup.ExpectedSize {
		size.mismatchCount, size.loweredAt = 0, lookup.StartedAt
		if !lookup.IsRecalled && !file.IsTruncatedSince(lookup.StartedAt) && size.uncertainUntil < now {
			size.excessSize = 0
		}
		return 0
	}
	mayBeBlocked := file.truncation.finishedAt > size.loweredAt && !lookup.IsWriting && !file.IsTruncatedSince(size.mismatchedAt)
	if size.mismatchCount == 0 || !mayBeBlocked {
		size.mismatchCount, size.mismatchedAt = 0, now
	}
	size.mismatchCount++
	if size.mismatchCount < minMismatchCount || now < size.mismatchedAt.addDuration(MismatchTimeout) {
		return RepeatLookup
	}
	return FailRequest
}

// GetLowerBound returns a value that is at most the kernel's size.
func (file *File) GetLowerBound() uint64 { return file.size.lowerBound }

// GetAnnouncedSize returns the size that the kernel was last sent.
func (file *File) GetAnnouncedSize() uint64 { return file.size.announced }

// MayExceed reports whether the kernel's size can be above value.
func (file *File) MayExceed(value uint64) bool {
	return max(file.size.announced, file.size.excessSize) > value
}

// HasExactSize reports whether the kernel's size is known to be value.
func (file *File) HasExactSize(value uint64) bool {
	return file.size.lowerBound >= value && !file.MayExceed(value)
}

// IsUncertain reports whether the kernel may have ignored the decrease to the announced size.
func (file *File) IsUncertain() bool {
	return file.size.announced < SizeMarker && file.size.excessSize > file.size.announced
}

// IsMarked reports whether no reply has replaced the latest marker.
func (file *File) IsMarked() bool { return file.size.isMarked }

// GetMarker returns the highest size that the kernel has got as a marker or by a misplaced append, and the time of the latest marker.
func (file *File) GetMarker() (marker uint64, markedAt Instant) {
	return file.size.marker, file.size.markedAt
}

// GetLoweringCount returns the value for RaiseSent.
func (file *File) GetLoweringCount() uint64 { return file.size.loweringCount }

// ListPendingRaises returns the sizes between RaiseBegun and RaiseFinished. The result is valid until the next event.
func (file *File) ListPendingRaises() []uint64 { return file.size.pendingRaises }

// IsRaisedAheadSince reports whether the kernel has got a size before the file did, after start.
func (file *File) IsRaisedAheadSince(start Sequence) bool { return file.size.raisedAheadAt > start }
