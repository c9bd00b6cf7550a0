// Package writeback turns the dirty pages of shared memory mappings into the bytes that were stored. The
// kernel writes back whole pages, whose other bytes would revert the writes of other mounts.
//
// Invariants:
//   - Only a file with a handle that is open for reading and writing is tracked. mmap(2) of such a handle
//     drops the file's pages, so each page that becomes dirty was filled while its file was tracked.
//   - A write-back never holds up a notification: a recall may wait for that, and the write lease for the recall.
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
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// Kernel is the page cache of a mount. *fusedev.Device documents the methods.
type Kernel interface {
	InvalidatePages(nodeID uint64, offset, length int64) error
	HasPageNotification(nodeID uint64) bool
}

// Handle is an open file. volume.Handle documents the methods.
type Handle interface {
	Read(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)
	ApplyPatches(ctx context.Context, listPatches func() []filebuffer.Patch) error
	ReportLostStores(cause error)
}

// Limits bounds the memory of a Tracker.
type Limits struct {
	// CopyCount is the number of distinct page contents that are kept. Others are read again when needed.
	CopyCount int
	// PageCount is the number of checksums above which the kernel must drop the pages of a file.
	PageCount int
	// QueuedBytes is the length of the unapplied patches above which a write-back always waits, and loses
	// its stores if the owner is unreachable.
	QueuedBytes int
}

// DefaultLimits take about 64 MiB, 70 MiB and 256 MiB with pages of 4 KiB.
var DefaultLimits = Limits{CopyCount: 16 << 10, PageCount: 2 << 20, QueuedBytes: 128 << 20}

// Tracker follows the writable mappings of one mount. It is safe for concurrent use.
type Tracker struct {
	kernel Kernel
	limits Limits
	// files maps the ID of each tracked file to its *mappedFile. It changes under mutex.
	files  sync.Map
	mutex  sync.Mutex
	copies *pageCopies
	// pageCount and queuedBytes are sums over files.
	pageCount, queuedBytes atomic.Int64
	isEvicting             atomic.Bool
}

type mappedFile struct {
	tracker *Tracker
	id      uint64
	// handleCount is guarded by Tracker.mutex.
	handleCount int
	// lossCount counts the losses whose pages have not been dropped yet.
	lossCount atomic.Int64

	// mutex guards the rest. It is never held during a request or a notification.
	mutex sync.Mutex
	// checksums has what the kernel's pages held when they were last clean, by offset. evictedChecksums
	// is its previous value while the kernel drops those pages.
	checksums, evictedChecksums map[uint64]uint64
	// isRemoved states that the file is no longer tracked.
	isRemoved bool
	// queue has the unapplied patches, oldest first. Its elements are never overwritten.
	queue []*queuedPatch
	// attempt is not nil while a goroutine runs applyQueue. retryTimer starts one after a refusal.
	attempt    *applyAttempt
	retryTimer *time.Timer
}

// New returns a Tracker with no files.
func New(kernel Kernel, limits Limits) *Tracker {
	return &Tracker{kernel: kernel, limits: limits, copies: newPageCopies(limits.CopyCount)}
}

func (tracker *Tracker) findFile(id uint64) *mappedFile {
	if file, isTracked := tracker.files.Load(id); isTracked {
		return file.(*mappedFile)
	}
	return nil
}

// AddHandle records a handle of the file id that is open for reading and writing.
func (tracker *Tracker) AddHandle(id uint64) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	file := tracker.findFile(id)
	if file == nil {
		file = &mappedFile{tracker: tracker, id: id}
		tracker.files.Store(id, file)
	}
	file.handleCount++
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
	file.mutex.Lock()
	defer file.mutex.Unlock()
	tracker.pageCount.Add(-int64(len(file.checksums)))
	file.checksums = nil
	file.isRemoved = true
}
