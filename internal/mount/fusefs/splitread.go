package fusefs

import (
	"context"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel splits a large direct read, takes no lock for it, and marks no part. So each READ that reaches its limit is
// remembered until the thread's next one, which may continue it.

// maxSplitReadCount bounds splitReads.
const maxSplitReadCount = 4096

// wholeRead is uninterruptible for a direct READ that is no part of a longer call.
var wholeRead = volume.WithReadPart(uninterruptible, nil)

// splitRead is a direct READ. Its part is valid once finished is closed.
type splitRead struct {
	part     volume.ReadPart
	finished chan struct{}
	// openRequest identifies the handle.
	openRequest, end uint64
	// isShort states that only a call with many segments can have such a part.
	isShort bool
}

// splitReads has the latest READ of each thread, if that has reached the kernel's limit. The zero value is empty.
type splitReads struct {
	once  sync.Once
	reads *lru.Cache[readerKey, *splitRead]
}

func (table *splitReads) getReads() *lru.Cache[readerKey, *splitRead] {
	table.once.Do(func() { table.reads, _ = lru.New[readerKey, *splitRead](maxSplitReadCount) }) // It fails only for a size below 1.
	return table.reads
}

// beginReadPart returns the context for a direct READ. finish must follow.
func (fs *fileSystem) beginReadPart(request request, input *fuse.ReadIn, file *openFile) (_ context.Context, finish func()) {
	if !fs.device.MayBeReadPart(input) {
		return wholeRead, func() {}
	}
	var previous, current *splitRead
	request.OrderRead(func() {
		if fragment.IsSealed(request.id) {
			return
		}
		reads, key := fs.splitReads.getReads(), getReaderKey(request, input, input.Offset)
		if previous, _ = reads.Peek(key); previous != nil {
			if reads.Remove(key); previous.openRequest != file.openRequest || previous.end != input.Offset {
				previous = nil
			}
		}
		mayContinue := int(input.Size) >= fs.device.GetMinVectorPartLength()
		if previous != nil || mayContinue {
			current = &splitRead{finished: make(chan struct{}), openRequest: file.openRequest, end: input.Offset + uint64(input.Size)}
			current.isShort = int(input.Size) < fs.device.GetMinPartLength()
		}
		if mayContinue {
			reads.Add(getReaderKey(request, input, current.end), current)
		}
	})
	if current == nil {
		return wholeRead, func() {}
	}
	if previous != nil {
		<-previous.finished
		current.part.Previous = &previous.part
	}
	current.part.GetCallProgress = func() (uint64, bool) {
		progress := fs.inspectCallProgress(request, *input)
		if !progress.isKnown && previous != nil && previous.isShort { // EINTR would fail ordinary sequential reads.
			return 0, true
		}
		return progress.length, progress.isKnown
	}
	return volume.WithReadPart(uninterruptible, &current.part), func() {
		current.part.Previous, current.part.GetCallProgress = nil, nil
		close(current.finished)
	}
}

// callProgress is the length of the parts of a call that precede a READ.
type callProgress struct {
	length  uint64
	isKnown bool
}

func (fs *fileSystem) inspectCallProgress(original request, input fuse.ReadIn) callProgress {
	return inspectCaller(original, func(header request) callProgress {
		read, _, isFound := fs.findReadCall(header, &input)
		length := input.Offset - read.offset
		return callProgress{length, isFound && sliceSegments(fs.listSegments(procfs.Thread(header.Pid), read), length, uint64(input.Size)) != nil}
	})
}

// endSplitRead takes a request that changes a file, and so shows that its thread has sent all parts of its earlier reads.
func (fs *fileSystem) endSplitRead(request request) {
	if reads, key := fs.splitReads.getReads(), (readerKey{thread: request.Pid}); request.Pid != 0 && reads.Contains(key) {
		request.OrderRead(func() { reads.Remove(key) })
	}
}
