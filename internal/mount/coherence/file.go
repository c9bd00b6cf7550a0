// Package coherence is the state machine of what the kernel may have for one regular file: its size and its pages.
//
// The kernel does not report either, and applies each reply whenever the receiving thread runs. So the mount derives bounds from
// what it has sent, and from what its own calls have read back. File.HandleEvent is the only function that changes them.
// The package has no clock, lock, goroutine or system call. Package kernelcache reports the events, executes the actions, and waits.
//
// Invariants, which package mountsim checks through the results of system calls:
//   - The kernel's size is from the lower bound to the larger of the announced and the excess size, once the calls in progress have ended.
//   - Each size that the holder of the inode's lock may have read is the announced one, or a readable or former one (history.go).
//   - The kernel has a page only if MayHavePages, and one with padding only if HasPaddedPage, except during a drop.
package coherence

import "time"

const (
	// SizeMarker is the kernel's size of a revoked file. It is above the size of any file.
	SizeMarker = 3 << 60
	// ReplyMargin is the time that the kernel gets to process a reply.
	ReplyMargin = 250 * time.Millisecond
)

// Instant is a positive reading of a monotonic clock. The zero value means never.
type Instant time.Duration

func (moment Instant) addDuration(duration time.Duration) Instant { return moment + Instant(duration) }

// Sequence orders the changes of files against the start of each read of attributes. It increases at each of those.
type Sequence = uint64

// File is the state of one inode. It is not safe for concurrent use.
type File struct {
	size       sizeBounds
	own        ownChanges
	truncation truncationState
	readable   readableSizes
	former     formerSizes
	pages      pageSet
}

// NewFile returns the state of an inode that the kernel creates with size.
func NewFile(size uint64) File { return File{size: sizeBounds{lowerBound: size, announced: size}} }

// Event is something that the mount has sent to the kernel, or has learned from it.
type Event interface{ isEvent() }

// ActionSet is a set of steps that the caller of HandleEvent must take.
type ActionSet uint16

const (
	// ScheduleMarker sets the marker again soon, unless a lease covers the file by then.
	ScheduleMarker ActionSet = 1 << iota
	// ScheduleRestoration replaces the marker soon, if an append can use it.
	ScheduleRestoration
	// RevokeFile sets the marker again now.
	RevokeFile
	// RaiseSize raises the kernel's size by a notification.
	RaiseSize
	// AwaitCommit reports WriteCommitted if the request succeeds.
	AwaitCommit
	// RepeatLookup tries again to lower the size.
	RepeatLookup
	// FailRequest gives that up.
	FailRequest
	// DropPages drops pages by a notification.
	DropPages
	// ReportPaddingDrop reports PaddingDropped after the drop.
	ReportPaddingDrop
	// DrainReads answers the READ requests past the announced size as empty, and then reports DrainFinished.
	DrainReads
)

// Has reports whether set includes action.
func (set ActionSet) Has(action ActionSet) bool { return set&action != 0 }

func selectIf(condition bool, actions ActionSet) ActionSet {
	if condition {
		return actions
	}
	return 0
}

// HandleEvent applies event, which happens at now. It does not retain event, so the caller allocates nothing.
func (file *File) HandleEvent(now Instant, event Event) ActionSet {
	// Each handler ignores the events of the others.
	return file.handleSizeEvent(now, event) | file.handleWriteEvent(now, event) | file.handleTruncationEvent(now, event) |
		file.handleHistoryEvent(event) | file.handlePageEvent(now, event)
}

// event is embedded in each Event.
type event struct{}

func (event) isEvent() {}
