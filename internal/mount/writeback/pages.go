package writeback

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// maxFillDelay bounds the wait of one READ for the limits. The write-backs that end it can be queued behind that READ.
const maxFillDelay = time.Second

var (
	pageSize = os.Getpagesize()
	zeroPage = make([]byte, pageSize)
)

// cleanPage is the content of a page before its stores.
type cleanPage struct {
	content []byte
	origin  pageOrigin
}

// pageOrigin is the file's data version at a fill, and a time before that fill.
type pageOrigin struct {
	dataVersion uint64
	filledAt    clock.Instant
}

// ReadFunc is volume.Handle.Read.
type ReadFunc = func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error)

// WrapRead returns read for filling whole pages of the file id.
func (tracker *Tracker) WrapRead(id uint64, read ReadFunc) ReadFunc {
	file := tracker.findFile(id)
	if file == nil {
		return read
	}
	return func(ctx context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error) {
		file.waitForLimits()
		startedAt := clock.Now()
		length, attributes, err := file.readPages(ctx, read, buffer, offset)
		for start := 0; err == nil && start+pageSize <= len(buffer); start += pageSize {
			file.recordPage(offset+uint64(start), buffer[start:start+pageSize], pageOrigin{attributes.DataVersion, startedAt})
		}
		return length, attributes, err
	}
}

// waitForLimits delays a READ, since only a filled page can become dirty.
func (file *mappedFile) waitForLimits() {
	tracker := file.tracker
	for deadline := time.Now().Add(maxFillDelay); time.Now().Before(deadline); time.Sleep(notificationPollInterval) {
		file.mutex.Lock()
		isQueueLong := len(file.queue) > 0 && tracker.queuedBytes.Load() > int64(tracker.limits.QueuedBytes)
		file.mutex.Unlock()
		if !isQueueLong && !tracker.isEvicting.Load() {
			return
		}
	}
}

// readPages adds the queued stores, and the zeros with which the kernel pads the end of the file.
func (file *mappedFile) readPages(ctx context.Context, read ReadFunc, buffer []byte, offset uint64) (int, volume.Attributes, error) {
	file.mutex.Lock()
	queue := file.queue // A patch that leaves the queue during the read may be missing from its result.
	file.mutex.Unlock()
	length, attributes, err := read(ctx, buffer, offset)
	for _, patch := range queue {
		patch.Apply(buffer[:length], offset)
	}
	clear(buffer[length:])
	return length, attributes, err
}

// recordPage records the content of the clean page at offset.
func (file *mappedFile) recordPage(offset uint64, content []byte, origin pageOrigin) {
	tracker, kept := file.tracker, zeroPage
	if !bytes.Equal(content, zeroPage) {
		kept = bytes.Clone(content)
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return
	}
	if !file.wasFilled {
		file.wasFilled = true
		tracker.addFilledFiles(1)
	}
	if file.cleanPages == nil {
		file.cleanPages = map[uint64]cleanPage{}
	}
	previousCount := len(file.cleanPages)
	file.cleanPages[offset] = cleanPage{kept, origin}
	if tracker.pageCount.Add(int64(len(file.cleanPages)-previousCount)) > int64(tracker.limits.PageCount) && !tracker.isEvicting.Swap(true) {
		go tracker.evictLargestFile()
	}
}

// evictLargestFile makes the kernel write back and drop the pages of one file, and forgets them.
func (tracker *Tracker) evictLargestFile() {
	defer tracker.isEvicting.Store(false)
	var largest *mappedFile
	var largestCount int
	for _, value := range tracker.files.Range {
		file := value.(*mappedFile)
		file.mutex.Lock()
		if len(file.cleanPages) > largestCount {
			largest, largestCount = file, len(file.cleanPages)
		}
		file.mutex.Unlock()
	}
	if largest == nil {
		return
	}
	largest.mutex.Lock()
	evicted := largest.cleanPages
	largest.evictedPages, largest.cleanPages = evicted, nil
	largest.mutex.Unlock()
	tracker.kernel.DropPages(largest.id)
	largest.mutex.Lock()
	defer largest.mutex.Unlock()
	largest.evictedPages = nil
	tracker.pageCount.Add(-int64(len(evicted)))
}

// getCleanPage returns what the page at offset held before its stores, or the zero value if no READ has filled it.
// isEvicted states that the kernel is dropping the page.
func (file *mappedFile) getCleanPage(offset uint64) (page cleanPage, isEvicted bool) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if page = file.cleanPages[offset]; page.content != nil {
		return page, false
	}
	page, isEvicted = file.evictedPages[offset]
	return page, isEvicted
}

// replaceEvictedPage is recordPage for a page that the kernel is dropping.
func (file *mappedFile) replaceEvictedPage(offset uint64, content []byte) {
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if page, isFound := file.evictedPages[offset]; isFound {
		file.evictedPages[offset] = cleanPage{bytes.Clone(content), page.origin}
	}
}

// buildPatch returns the stores in data, which starts at a page. Its After is empty if there are none.
func (file *mappedFile) buildPatch(data []byte, offset uint64) filebuffer.Patch {
	before, page := make([]byte, len(data)), make([]byte, pageSize)
	var oldest pageOrigin
	for start := 0; start < len(data); start += pageSize {
		recorded, isEvicted := file.getCleanPage(offset + uint64(start))
		clean, dirty := recorded.content, data[start:min(start+pageSize, len(data))]
		if origin := recorded.origin; oldest.dataVersion == 0 {
			oldest = origin
		} else if origin.dataVersion != 0 {
			oldest = pageOrigin{min(oldest.dataVersion, origin.dataVersion), min(oldest.filledAt, origin.filledAt)}
		}
		if clean == nil { // All its bytes count as stored.
			clean = make([]byte, pageSize)
			for index, value := range dirty {
				clean[index] = ^value
			}
		}
		copy(before[start:], clean)
		copy(page, clean)
		if copy(page, dirty); isEvicted {
			file.replaceEvictedPage(offset+uint64(start), page)
		} else {
			file.recordPage(offset+uint64(start), page, recorded.origin)
		}
	}
	start, end := 0, len(data)
	for start < end && data[start] == before[start] {
		start++
	}
	for start < end && data[end-1] == before[end-1] {
		end--
	}
	return filebuffer.Patch{
		Offset: offset + uint64(start), Before: bytes.Clone(before[start:end]), After: bytes.Clone(data[start:end]),
		DataVersion: oldest.dataVersion, FilledAt: oldest.filledAt,
	}
}
