package writeback

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"os"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

var (
	pageSize     = os.Getpagesize()
	checksumSeed = maphash.MakeSeed()

	errUnknownContent = fmt.Errorf("another mount has changed a dirty page whose previous content is no longer in memory: %w", syscall.EIO)
)

// pageCopies holds immutable contents of pages by their checksum.
type pageCopies = lru.Cache[uint64, []byte]

func newPageCopies(count int) *pageCopies {
	copies, _ := lru.New[uint64, []byte](max(count, 1)) // It fails only for a size below 1.
	return copies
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
		length, attributes, err := file.readPages(ctx, read, buffer, offset)
		for start := 0; err == nil && start+pageSize <= len(buffer); start += pageSize {
			file.recordPage(offset+uint64(start), buffer[start:start+pageSize])
		}
		return length, attributes, err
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
func (file *mappedFile) recordPage(offset uint64, content []byte) {
	tracker, checksum := file.tracker, maphash.Bytes(checksumSeed, content)
	if _, isKept := tracker.copies.Get(checksum); !isKept {
		tracker.copies.Add(checksum, bytes.Clone(content))
	}
	file.mutex.Lock()
	defer file.mutex.Unlock()
	if file.isRemoved {
		return
	}
	if file.checksums == nil {
		file.checksums = map[uint64]uint64{}
	}
	previousCount := len(file.checksums)
	file.checksums[offset] = checksum
	if tracker.pageCount.Add(int64(len(file.checksums)-previousCount)) > int64(tracker.limits.PageCount) && !tracker.isEvicting.Swap(true) {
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
		if len(file.checksums) > largestCount {
			largest, largestCount = file, len(file.checksums)
		}
		file.mutex.Unlock()
	}
	if largest == nil {
		return
	}
	largest.mutex.Lock()
	tracker.pageCount.Add(-int64(len(largest.checksums)))
	largest.evictedChecksums, largest.checksums = largest.checksums, nil
	largest.mutex.Unlock()
	_ = tracker.kernel.InvalidatePages(largest.id, 0, 0) // It fails only if the kernel no longer has the file.
	largest.mutex.Lock()
	defer largest.mutex.Unlock()
	largest.evictedChecksums = nil
}

// getCleanPage returns what the page at offset held before its stores. It returns nil for a page that
// no READ has filled.
func (file *mappedFile) getCleanPage(handle Handle, offset uint64) ([]byte, error) {
	file.mutex.Lock()
	checksum, isKnown := file.checksums[offset]
	if !isKnown {
		checksum, isKnown = file.evictedChecksums[offset]
	}
	file.mutex.Unlock()
	if !isKnown {
		return nil, nil
	}
	if content, isKept := file.tracker.copies.Get(checksum); isKept {
		return content, nil
	}
	// Another mount can change the file only after the page is dropped, unless this mount's lease has expired.
	content := make([]byte, pageSize)
	if _, _, err := file.readPages(context.Background(), handle.Read, content, offset); err != nil {
		return nil, err
	}
	if maphash.Bytes(checksumSeed, content) != checksum {
		return nil, errUnknownContent
	}
	return content, nil
}

// buildPatch returns the stores in data, which starts at a page. Its After is empty if there are none.
func (file *mappedFile) buildPatch(handle Handle, data []byte, offset uint64) (filebuffer.Patch, error) {
	before, page := make([]byte, len(data)), make([]byte, pageSize)
	for start := 0; start < len(data); start += pageSize {
		clean, err := file.getCleanPage(handle, offset+uint64(start))
		if err != nil {
			return filebuffer.Patch{}, err
		}
		dirty := data[start:min(start+pageSize, len(data))]
		if clean == nil { // All its bytes count as stored.
			clean = make([]byte, pageSize)
			for index, value := range dirty {
				clean[index] = ^value
			}
		}
		copy(before[start:], clean)
		copy(page, clean)
		copy(page, dirty)
		file.recordPage(offset+uint64(start), page)
	}
	start, end := 0, len(data)
	for start < end && data[start] == before[start] {
		start++
	}
	for start < end && data[end-1] == before[end-1] {
		end--
	}
	return filebuffer.Patch{Offset: offset + uint64(start), Before: bytes.Clone(before[start:end]), After: bytes.Clone(data[start:end])}, nil
}
