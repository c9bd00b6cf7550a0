package fusefs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// The kernel pins the destination pages of a direct READ, and fills them at the reply. If they are those of a shared
// mapping, a recall or any mmap(2) of that file can drop them in between, and the bytes then go to pages of no file. So the
// mount first copies the bytes into the caller's memory itself, until it reads them back. That covers the mappings of other mounts too.
//
// If the destination is unknown or that copy fails, the READ fails whenever such a drop is possible. A page is dirty when it is pinned, so a
// write-back precedes its drop (journal/bugs/302-read-into-mapping.md).

const (
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
	// maxReadingThreadCount bounds readingThreads, and maxEarlierRequestCount the requests that each element remembers.
	maxReadingThreadCount  = 16 << 10
	maxEarlierRequestCount = 64
	// executionFlag is __FMODE_EXEC, with which execve(2) opens a program. The kernel reads that into its own memory.
	executionFlag = 0x20
)

var errDestinationWrittenBack = fmt.Errorf("a shared mapping that may be the destination of a read was written back during it: %w", syscall.EINTR)

// readingThread orders the READ requests of one thread. Nothing in a request says whether it is asynchronous, so one of those can
// match a later call of its thread. That call must not return while such a request writes into its buffer.
type readingThread struct {
	// mutex is held until the reply, by each request that matches the thread's call.
	mutex sync.Mutex
	// latestRequest is the highest unique ID among those that have held mutex.
	latestRequest uint64

	// earlierRequests has the unique IDs of the thread's latest requests that no page fault has sent.
	earlierRequests []uint64
	earlierMutex    sync.Mutex

	survey mappingSurvey
}

// readerKey identifies a readingThread. Thread 0 stands for all that are in another PID namespace, so the other fields then
// identify the repetitions of one READ.
type readerKey struct {
	thread                    uint32
	handle, lockOwner, offset uint64
}

func getReaderKey(request request, input *fuse.ReadIn, offset uint64) readerKey {
	if request.Pid == 0 {
		return readerKey{handle: input.Fh, lockOwner: input.LockOwner, offset: offset}
	}
	return readerKey{thread: request.Pid}
}

// readingThreads has the latest threads with such a request. The zero value is empty.
type readingThreads struct {
	once    sync.Once
	threads *lru.Cache[readerKey, *readingThread]
	// copyCount counts the requests that write into their caller's memory.
	copyCount atomic.Int64
	// identities has those of the threads with a survey.
	identities surveyIdentities
}

func (table *readingThreads) getThread(key readerKey) *readingThread {
	table.once.Do(func() { table.threads, _ = lru.New[readerKey, *readingThread](maxReadingThreadCount) }) // It fails only for a size below 1.
	for {
		if thread, isFound := table.threads.Get(key); isFound {
			return thread
		}
		table.threads.ContainsOrAdd(key, new(readingThread))
	}
}

// excludeEarlierRequests returns once no request before unique writes, or will write, into the thread's memory.
func (thread *readingThread) excludeEarlierRequests(unique uint64) {
	thread.mutex.Lock()
	defer thread.mutex.Unlock()
	thread.latestRequest = max(thread.latestRequest, unique)
}

// addRequest returns the latest known request that the thread had sent before it pinned the pages of unique, or 0.
func (thread *readingThread) addRequest(unique uint64) (previous uint64) {
	thread.earlierMutex.Lock()
	defer thread.earlierMutex.Unlock()
	index, _ := slices.BinarySearch(thread.earlierRequests, unique)
	if index > 0 {
		previous = thread.earlierRequests[index-1]
	}
	thread.earlierRequests = slices.Insert(thread.earlierRequests, index, unique)
	thread.earlierRequests = thread.earlierRequests[max(len(thread.earlierRequests)-maxEarlierRequestCount, 0):]
	return previous
}

// recordEarlierRequest takes a request that follows write-backs of its thread, so that those fail none of its later reads.
func (fs *fileSystem) recordEarlierRequest(request request) {
	if request.Pid != 0 && fs.mappings.MayHaveMappings() {
		fs.readingThreads.getThread(readerKey{thread: request.Pid}).addRequest(request.Unique)
	}
}

// readDirectly serves a direct READ.
func (fs *fileSystem) readDirectly(request request, input *fuse.ReadIn, file *openFile, buffer []byte) error {
	ctx, finishPart := fs.beginReadPart(request, input, file)
	defer finishPart()
	return fs.repeatRead(request, func() error { return fs.readPart(ctx, request, input, file, buffer) })
}

func (fs *fileSystem) readPart(ctx context.Context, request request, input *fuse.ReadIn, file *openFile, buffer []byte) error {
	if err := fs.mappings.WaitForStores(request.id); err != nil {
		return err
	}
	offset, err := file.translateOffset(input.Offset)
	if err != nil {
		return err
	}
	ctx, table := file.lockOptions.applyToAccess(ctx), &fs.readingThreads
	if !fs.mappings.MayHaveMappings() && table.copyCount.Load() == 0 && !request.HasForeignMappings() {
		return file.handle.ReadVector(ctx, buffer, offset, directReply{fs.cache, request})
	}
	thread := table.getThread(getReaderKey(request, input, input.Offset))
	earlierRequest := max(thread.addRequest(request.Unique), file.openRequest)
	if thread.survey.lacksMappings(procfs.Thread(request.Pid), request.Request, &table.identities) {
		thread.excludeEarlierRequests(request.Unique)
		return file.handle.ReadVector(ctx, buffer, offset, directReply{fs.cache, request})
	}
	destination := fs.inspectDestination(request, *input)
	var space *procfs.AddressSpace // It stays nil unless the destination is written.
	if destination.segments != nil {
		thread.mutex.Lock()
		defer thread.mutex.Unlock()
		// The call's own request follows the asynchronous ones. Without a later one, the call that is read now has not been answered.
		switch thread.latestRequest = max(thread.latestRequest, request.Unique); {
		case thread.latestRequest != request.Unique:
		case destination.isPrivate:
			return file.handle.ReadVector(ctx, buffer, offset, directReply{fs.cache, request})
		default:
			table.copyCount.Add(1)
			defer table.copyCount.Add(-1)
			space = fs.openDestination(request, *input, destination.segments)
			defer space.Close()
		}
	}
	length, _, err := file.handle.Read(ctx, buffer, offset)
	directReply{fs.cache, request}.publishSize()
	switch {
	case err != nil || length == 0:
		request.TruncateOutput(0)
		return err
	case space != nil && fs.copyToCaller(space, buffer[:length], destination.segments) == nil,
		space == nil && input.Flags&executionFlag != 0, !fs.mappings.MayHaveMappings():
		request.WriteVector([][]byte{buffer[:length]})
		return nil
	default:
		return fs.replyUnlessWrittenBack(request, buffer[:length], earlierRequest)
	}
}

// replyUnlessWrittenBack replies with data if no file that may be its destination was written back since earlierRequest.
func (fs *fileSystem) replyUnlessWrittenBack(request request, data []byte, earlierRequest uint64) error {
	if request.WriteUnlessWrittenBack(data, earlierRequest, func(uint64) bool { return true }) {
		return nil
	}
	switch files := inspectCaller(request, fs.listDestinationFiles); {
	case !files.isKnown:
	case len(files.inodes) == 0:
		request.WriteVector([][]byte{data})
		return nil
	case request.WriteUnlessWrittenBack(data, earlierRequest, func(id uint64) bool { return slices.Contains(files.inodes, id) }):
		return nil
	}
	return errDestinationWrittenBack
}
