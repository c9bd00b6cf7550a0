// Package writeback turns the dirty pages of shared memory mappings into the bytes that were stored. The
// kernel writes back whole pages, whose other bytes would revert the writes of other mounts.
//
// Invariants:
//   - Only a file with a handle that is open for reading and writing is tracked. mmap(2) of such a handle
//     drops the file's pages, so each page that becomes dirty was filled while its file was tracked.
//   - A write-back holds up no notification that a recall waits for, because the write lease waits for the recall.
//   - A patch has the data version of its pages, so that it undoes no later write of another mount.
//   - Stores that the kernel has handed over are visible on this mount, and are applied in order. They stay
//     queued while the owner is unreachable. Their loss is reported to the handles, never to the kernel,
//     which would pass the error to the next caller on any descriptor.
//
// journal/mapped-stores.md explains the design.
package writeback

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
)

// Kernel is the page cache of a mount. *kernelcache.Cache and *fusedev.Device document the methods.
type Kernel interface {
	DropPages(file uint64)
	HasPageNotification(nodeID uint64) bool
	IsDropUrgent(file uint64) bool
	ForgetWriteBacks(nodeID uint64)
	AnnounceMappings(mayExist bool)
}

// Handle is an open file. volume.Handle documents the methods.
type Handle interface {
	ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error
	ReportLostStores(cause error)
}

// Limits bounds the memory of a Tracker. A limit delays page faults, and discards no store.
type Limits struct {
	// PageCount is the number of pages above which the kernel must drop those of a file. It also bounds the
	// dirty pages, which a recall must write back one at a time before its lease ends.
	PageCount int
	// QueuedBytes is the length of the unapplied patches above which their files' page faults wait.
	QueuedBytes int
}

// DefaultLimits take about 64 MiB and 256 MiB with pages of 4 KiB.
var DefaultLimits = Limits{PageCount: 16 << 10, QueuedBytes: 128 << 20}

// Tracker follows the writable mappings of one mount. It is safe for concurrent use.
type Tracker struct {
	kernel Kernel
	limits Limits
	// files maps the ID of each tracked file to its *mappedFile. It changes under mutex.
	files sync.Map
	mutex sync.Mutex
	// These are sums over files.
	pageCount, queuedBytes, filledFileCount atomic.Int64
	isEvicting                              atomic.Bool
	// announcementMutex orders the changes of filledFileCount with their announcements.
	announcementMutex sync.Mutex
}

type mappedFile struct {
	tracker *Tracker
	id      uint64
	// handleCount is guarded by Tracker.mutex. It includes the handles that are being removed.
	handleCount int
	// lossCount counts the losses whose pages have not been dropped yet.
	lossCount atomic.Int64

	// mutex guards the rest. It is never held during a request or a notification.
	mutex sync.Mutex
	// cleanPages has what the kernel's pages held when they were last clean, by offset. evictedPages
	// is its previous value while the kernel drops those pages. The contents are immutable.
	cleanPages, evictedPages map[uint64]cleanPage
	// handles are those that can take over a patch.
	handles []Handle
	// isRemoved states that the file is no longer tracked.
	isRemoved bool
	// wasFilled states that a page has been recorded.
	wasFilled bool
	// queue has the unapplied patches, oldest first. Its elements are never overwritten.
	queue []*queuedPatch
	// attempt is not nil while a goroutine runs applyQueue. retryTimer starts one after a refusal.
	attempt    *applyAttempt
	retryTimer *time.Timer
}

// New returns a Tracker with no files.
func New(kernel Kernel, limits Limits) *Tracker {
	return &Tracker{kernel: kernel, limits: limits}
}

func (tracker *Tracker) findFile(id uint64) *mappedFile {
	if file, isTracked := tracker.files.Load(id); isTracked {
		return file.(*mappedFile)
	}
	return nil
}

// MayHaveMappings reports whether any tracked file has had a page, as the destination of a read into a mapping has.
func (tracker *Tracker) MayHaveMappings() bool { return tracker.filledFileCount.Load() > 0 }

func (tracker *Tracker) addFilledFiles(count int64) {
	tracker.announcementMutex.Lock()
	defer tracker.announcementMutex.Unlock()
	tracker.kernel.AnnounceMappings(tracker.filledFileCount.Add(count) > 0)
}

// AddHandle records a handle of the file id that is open for reading and writing.
func (tracker *Tracker) AddHandle(id uint64, handle Handle) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	file := tracker.findFile(id)
	if file == nil {
		file = &mappedFile{tracker: tracker, id: id}
		tracker.files.Store(id, file)
	}
	file.handleCount++
	file.mutex.Lock()
	defer file.mutex.Unlock()
	file.handles = append(file.handles, handle)
}

// RemoveHandle is the inverse of AddHandle. The tracker does not use handle afterwards.
func (tracker *Tracker) RemoveHandle(id uint64, handle Handle) {
	file := tracker.findFile(id)
	file.finishPatches(handle)
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if file.handleCount--; file.handleCount > 0 {
		return
	}
	tracker.files.Delete(id)
	tracker.kernel.ForgetWriteBacks(id)
	file.mutex.Lock()
	defer file.mutex.Unlock()
	tracker.pageCount.Add(-int64(len(file.cleanPages)))
	file.cleanPages = nil
	if file.isRemoved = true; file.wasFilled {
		tracker.addFilledFiles(-1)
	}
}
