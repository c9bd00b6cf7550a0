package fusefs

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// This file finds the memory that a direct READ fills, and writes it for mappedread.go. journal/caller-memory.md has the locks that this takes.

// maxCopyAttempts limits the copies of one segment.
const maxCopyAttempts = 1000

var errCopyDropped = fmt.Errorf("the destination pages of a read were dropped after each of %d copies: %w", maxCopyAttempts, syscall.EIO)

// copySourceIndexes has, by system call, the index of the argument with the descriptor that it reads into the kernel's memory.
var copySourceIndexes = map[int]int{unix.SYS_SENDFILE: 1, unix.SYS_SPLICE: 0, unix.SYS_COPY_FILE_RANGE: 0}

// copyHeader returns a request that has only the header of original, and stays valid after its reply.
func copyHeader(original request) request {
	original.Request = &fusedev.Request{InHeader: new(*original.InHeader)}
	return original
}

// inspectCaller returns the zero value if the thread of an asynchronous request has gone on to execve(2), which waits for the reply.
func inspectCaller[Result any](original request, inspect func(request) Result) Result {
	header := copyHeader(original)
	return procfs.InspectUnlessExecuting(procfs.Thread(header.Pid), func() Result { return inspect(header) }, func(Result) {})
}

// readDestination is the result of findDestination.
type readDestination struct {
	segments  []procfs.Segment
	isPrivate bool
}

func (fs *fileSystem) inspectDestination(original request, input fuse.ReadIn) readDestination {
	return inspectCaller(original, func(header request) readDestination {
		segments := fs.findDestination(header, &input)
		return readDestination{segments, segments != nil && procfs.Thread(header.Pid).IsPrivateMemory(segments)}
	})
}

// openDestination returns the address space in which the thread's present call reads input into segments, or nil. Nothing keeps the
// thread of an asynchronous request from ending or from executing another program, so a later write must not go by its ID.
func (fs *fileSystem) openDestination(original request, input fuse.ReadIn, segments []procfs.Segment) *procfs.AddressSpace {
	header := copyHeader(original)
	thread := procfs.Thread(header.Pid)
	return procfs.InspectUnlessExecuting(thread, func() *procfs.AddressSpace {
		// After a failure the destination counts as unknown.
		space, _ := thread.OpenAddressSpace(func() bool { return slices.Equal(fs.findDestination(header, &input), segments) })
		return space
	}, (*procfs.AddressSpace).Close)
}

// findReadCall returns the thread's present call, if that reads the file of input from its offset or an earlier one, and the flags of its descriptor.
func (fs *fileSystem) findReadCall(request request, input *fuse.ReadIn) (read transfer, flags uint32, isFound bool) {
	thread := procfs.Thread(request.Pid)
	call, err := thread.ReadSystemCall()
	read, isTransfer := parseTransfer(call)
	if err != nil || !isTransfer || read.isWrite || !fs.isDescriptorOf(request, read.descriptor) {
		return read, 0, false
	}
	flags, err = read.resolvePosition(thread)
	return read, flags, err == nil && input.Offset >= read.offset
}

// findDestination returns the part of the buffers of the thread's present call that corresponds to input, or nil.
func (fs *fileSystem) findDestination(request request, input *fuse.ReadIn) []procfs.Segment {
	// A call through the page cache does not wait for readingThread.mutex, and pins no destination.
	read, flags, isFound := fs.findReadCall(request, input)
	if !isFound || fragment.IsSealed(request.id) || fs.readPolicy != cacheNever && isReadOnly(flags) {
		return nil
	}
	return sliceSegments(fs.listSegments(procfs.Thread(request.Pid), read), input.Offset-read.offset, uint64(input.Size))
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

// destinationFiles has the files of this mount whose mappings a READ with an unknown destination can fill.
type destinationFiles struct {
	inodes  []uint64
	isKnown bool
}

func (fs *fileSystem) listDestinationFiles(request request) (files destinationFiles) {
	mappings, err := procfs.Thread(request.Pid).ListSharedMappings()
	major, minor := fs.device.GetNumber()
	var hasRing bool
	for _, mapping := range mappings {
		hasRing = hasRing || mapping.IsRing
		if mapping.IsWritable && mapping.Major == major && mapping.Minor == minor {
			files.inodes = append(files.inodes, mapping.Inode)
		}
	}
	// Without a ring no request is asynchronous, so the thread's present call has sent this one.
	if len(files.inodes) > 0 && !hasRing && fs.isReadIntoKernelMemory(request) && !hasRingDescriptor(procfs.Thread(request.Pid)) {
		files.inodes = nil
	}
	files.isKnown = err == nil
	return files
}

// hasRingDescriptor also finds a ring of io_uring that lies in the caller's own memory.
func hasRingDescriptor(thread procfs.Thread) bool {
	for _, path := range thread.IterateDescriptors {
		if path == "anon_inode:[io_uring]" {
			return true
		}
	}
	return false
}

// isReadIntoKernelMemory reports whether the thread of request is in a call that reads its file into a pipe. Those send direct
// READ requests with O_DIRECT, and on kernels with "fuse: fall back to copy_splice_read() on FOPEN_DIRECT_IO" for each direct handle.
func (fs *fileSystem) isReadIntoKernelMemory(request request) bool {
	call, err := procfs.Thread(request.Pid).ReadSystemCall()
	index, isCopy := copySourceIndexes[call.Number]
	return err == nil && isCopy && !call.MayBe32Bit && fs.isDescriptorOf(request, uint32(call.Arguments[index]))
}

// copyToCaller writes the parts of destination that are in shared mappings. The reply fills the others, which no drop can take from the caller.
func (fs *fileSystem) copyToCaller(space *procfs.AddressSpace, data []byte, destination []procfs.Segment) error {
	return fs.device.UseOwnMount(func(string) error {
		remaining := data
		for _, segment := range sliceSegments(destination, 0, uint64(len(data))) {
			for _, part := range space.ListSharedParts(segment) {
				if err := copyVerified(space, part.Address, remaining[part.Address-segment.Address:][:part.Length]); err != nil {
					return err
				}
			}
			remaining = remaining[segment.Length:]
		}
		return nil
	})
}

// copyVerified returns once each byte of data has been read back from space. It is then in a page of the
// mapped file, which the kernel writes back before it drops it.
func copyVerified(space *procfs.AddressSpace, address uint64, data []byte) error {
	actual := make([]byte, len(data))
	for range maxCopyAttempts {
		if err := space.WriteMemory(address, data); err != nil {
			return fmt.Errorf("write %d bytes at address %#x of the caller: %w", len(data), address, err)
		}
		if err := space.ReadMemory(address, actual); err != nil {
			return fmt.Errorf("read %d bytes at address %#x of the caller: %w", len(data), address, err)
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
