package fusefs

import (
	"bytes"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel pins the destination pages of a direct READ, and fills them at the reply. If they are those of a shared
// mapping, a recall or any mmap(2) of that file can drop them in between, and the bytes then go to pages of no file. So the
// mount first copies the bytes into the caller's memory itself, until it reads them back (journal/bug-302-read-into-mapping.md).

const (
	// maxCopyAttempts limits the copies of one segment.
	maxCopyAttempts = 1000
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
	// maxReadingThreadCount bounds readingThreads.
	maxReadingThreadCount = 16 << 10
)

var errCopyDropped = fmt.Errorf("the destination pages of a read were dropped after each of %d copies: %w", maxCopyAttempts, syscall.EIO)

// readingThread orders the READ requests of one thread. Nothing in a request says whether it is asynchronous, so one of those can
// match a later call of its thread. That call must not return while such a request writes into its buffer.
type readingThread struct {
	// mutex is held until the reply, by each request that matches the thread's call.
	mutex sync.Mutex
	// latestRequest is the highest unique ID among those that have held mutex.
	latestRequest uint64
}

// readingThreads has the latest threads with such a request. The zero value is empty.
type readingThreads struct {
	once    sync.Once
	threads *lru.Cache[uint32, *readingThread]
	// copyCount counts the requests that write into their caller's memory.
	copyCount atomic.Int64
}

func (table *readingThreads) getThread(id uint32) *readingThread {
	table.once.Do(func() { table.threads, _ = lru.New[uint32, *readingThread](maxReadingThreadCount) }) // It fails only for a size below 1.
	for {
		if thread, isFound := table.threads.Get(id); isFound {
			return thread
		}
		table.threads.ContainsOrAdd(id, new(readingThread))
	}
}

// findMappedDestination returns the memory that a direct READ fills, if that is known and may belong to a shared
// mapping. finish must follow the reply.
func (fs *fileSystem) findMappedDestination(request request, input *fuse.ReadIn) (destination []procfs.Segment, finish func()) {
	table := &fs.readingThreads
	if !fs.mappings.MayHaveMappings() && table.copyCount.Load() == 0 {
		return nil, func() {}
	}
	if destination = fs.findDestination(request, input); destination == nil {
		return nil, func() {}
	}
	thread := table.getThread(request.Pid)
	thread.mutex.Lock()
	thread.latestRequest = max(thread.latestRequest, request.Unique)
	// The call's own request follows the asynchronous ones. Without a later one, the call that is read now has not been answered.
	if thread.latestRequest != request.Unique || procfs.Thread(request.Pid).IsPrivateMemory(destination) {
		return nil, thread.mutex.Unlock
	}
	table.copyCount.Add(1)
	return fs.findDestination(request, input), func() {
		table.copyCount.Add(-1)
		thread.mutex.Unlock()
	}
}

// findDestination returns the part of the buffers of the thread's present call that corresponds to input, or nil.
func (fs *fileSystem) findDestination(request request, input *fuse.ReadIn) []procfs.Segment {
	segments, start := fs.findReadBuffers(request)
	if input.Offset < start {
		return nil
	}
	return sliceSegments(segments, input.Offset-start, uint64(input.Size))
}

// findReadBuffers returns the buffers and the file offset of the call in which the thread of request reads its file, or nil.
func (fs *fileSystem) findReadBuffers(request request) (segments []procfs.Segment, offset uint64) {
	thread := procfs.Thread(request.Pid)
	call, err := thread.ReadSystemCall()
	descriptor, address, count, offset := uint32(call.Arguments[0]), call.Arguments[1], call.Arguments[2], call.Arguments[3]
	isVector := call.Number == unix.SYS_READV || call.Number == unix.SYS_PREADV || call.Number == unix.SYS_PREADV2
	if err != nil || !isVector && call.Number != unix.SYS_READ && call.Number != unix.SYS_PREAD64 || !fs.isDescriptorOf(request, descriptor) {
		return nil, 0
	}
	// A call through the page cache does not wait for readingThread.mutex, and pins no destination.
	position, flags, err := thread.ReadDescriptor(descriptor)
	if err != nil || fragment.IsSealed(request.id) || fs.readPolicy != cacheNever && isReadOnly(flags) {
		return nil, 0
	}
	if call.Number == unix.SYS_READ || call.Number == unix.SYS_READV || offset == math.MaxUint64 {
		offset = position
	}
	if !isVector {
		return []procfs.Segment{{Address: address, Length: count}}, offset
	}
	segments = make([]procfs.Segment, min(count, maxSegmentCount))
	if fs.device.UseOwnMount(func(string) error { return thread.ReadValue(address, segments) }) != nil {
		return nil, 0
	}
	return segments, offset
}

// isDescriptorOf reports whether descriptor of the thread of request is known to refer to the file of request.
func (fs *fileSystem) isDescriptorOf(request request, descriptor uint32) bool {
	status, err := procfs.Thread(request.Pid).StatDescriptor(descriptor)
	major, minor := fs.device.GetNumber()
	return err == nil && int(status.Dev_major) == major && int(status.Dev_minor) == minor && status.Ino == request.id
}

// sliceSegments returns length bytes of segments after the first skippedLength, or nil if there are fewer.
func sliceSegments(segments []procfs.Segment, skippedLength, length uint64) (parts []procfs.Segment) {
	for _, segment := range segments {
		start := min(skippedLength, segment.Length)
		if partLength := min(segment.Length-start, length); partLength > 0 {
			parts, length = append(parts, procfs.Segment{Address: segment.Address + start, Length: partLength}), length-partLength
		}
		skippedLength -= start
	}
	if length > 0 {
		return nil
	}
	return parts
}

func (fs *fileSystem) readIntoMapping(request request, handle Handle, buffer []byte, offset uint64, destination []procfs.Segment) error {
	length, _, err := handle.Read(uninterruptible, buffer, offset)
	if err != nil {
		return err
	}
	err = fs.device.UseOwnMount(func(string) error {
		data := buffer[:length]
		for _, segment := range sliceSegments(destination, 0, uint64(length)) {
			if err := copyVerified(procfs.Thread(request.Pid), segment.Address, data[:segment.Length]); err != nil {
				return err
			}
			data = data[segment.Length:]
		}
		return nil
	})
	if err == nil {
		request.WriteVector([][]byte{buffer[:length]})
	}
	return err
}

// copyVerified returns once each byte of data has been read back from thread's memory. It is then in a page of the
// mapped file, which the kernel writes back before it drops it.
func copyVerified(thread procfs.Thread, address uint64, data []byte) error {
	actual := make([]byte, len(data))
	for range maxCopyAttempts {
		if err := thread.WriteMemory(address, data); err != nil {
			return fmt.Errorf("write %d bytes at address %#x of thread %d: %w", len(data), address, thread, err)
		}
		if err := thread.ReadMemory(address, actual); err != nil {
			return fmt.Errorf("read %d bytes at address %#x of thread %d: %w", len(data), address, thread, err)
		}
		if bytes.Equal(actual, data) {
			return nil
		}
		start, end := 0, len(data)
		for actual[start] == data[start] {
			start++
		}
		for actual[end-1] == data[end-1] {
			end--
		}
		address, data, actual = address+uint64(start), data[start:end], actual[start:end]
	}
	return errCopyDropped
}
