// Package writeback applies the dirty pages of shared memory mappings to their files. The kernel writes back whole pages, whose
// bytes beside the stores must revert no other write. It keeps nothing for a clean page, so no limit makes it drop one.
//
// Invariants:
//   - Only a file with a handle that is open for reading and writing is tracked. mmap(2) of such a handle
//     drops the file's pages, so each page that becomes dirty was filled while its file was tracked.
//   - Beside its stores, a patch has only bytes that the file still has. The range of each write of this mount that its pages
//     lack is removed from it (writes.go). It has the origin of its pages, and fails as a whole after any other change.
//   - A write-back holds up no notification that a recall waits for, because the write lease waits for the recall.
//   - Stores that the kernel has handed over are visible on this mount, and are applied in order. They stay
//     queued while the owner is unreachable. Their loss is reported to the handles, never to the kernel,
//     which would pass the error to the next caller on any descriptor.
//
// journal/mapped-stores.md and journal/whole-dirty-pages.md explain the design.
package writeback

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Kernel is the page cache of a mount. *kernelcache.Cache and *fusedev.Device document the methods.
type Kernel interface {
	DropPages(file uint64)
	HasPageNotification(nodeID uint64) bool
	IsDropUrgent(file uint64) bool
	ForgetWriteBacks(nodeID uint64)
	AnnounceMappings(mayExist bool)
	AnnounceFill()
}

// Handle is an open file. volume.Handle documents the methods.
type Handle interface {
	Read(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)
	IsPatchCurrent(patch filebuffer.Patch, attributes *volume.Attributes) bool
	ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error
	ReportLostStores(cause error)
}

// DefaultMaxQueuedBytes is the value of New's maxQueuedBytes for a mount.
const DefaultMaxQueuedBytes = 128 << 20

// Tracker follows the writable mappings of one mount. It is safe for concurrent use.
type Tracker struct {
	kernel         Kernel
	maxQueuedBytes int
	// files maps the ID of each tracked file to its *mappedFile. It changes under mutex.
	files sync.Map
	mutex sync.Mutex
	// These are sums over files.
	queuedBytes, filledFileCount atomic.Int64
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
	// writes have taken effect, and may be missing from a page that is written back. writeCount is the number of the latest write.
	writes     []*Write
	writeCount uint64
	// handles are those that can take over a patch.
	handles []Handle
	// isRemoved states that the file is no longer tracked.
	isRemoved bool
	// wasFilled states that a page has been filled.
	wasFilled bool
	// queue has the unapplied patches, oldest first.
	queue []*queuedPatch
	// attempt is not nil while a goroutine runs applyQueue. retryTimer starts one after a refusal.
	attempt    *applyAttempt
	retryTimer *time.Timer
}

// New returns a Tracker with no files. While the unapplied patches exceed maxQueuedBytes, their files' page faults wait. That discards no store.
func New(kernel Kernel, maxQueuedBytes int) *Tracker {
	return &Tracker{kernel: kernel, maxQueuedBytes: maxQueuedBytes}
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
	if file.isRemoved = true; file.wasFilled {
		tracker.addFilledFiles(-1)
	}
}
