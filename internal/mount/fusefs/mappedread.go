package fusefs

import (
	"bytes"
	"fmt"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// The kernel pins the destination pages of a direct READ, and fills them at the reply. If they are those of a shared
// mapping, a recall or any mmap(2) of that file can drop them in between, and the bytes then go to pages of no file. So the
// mount first copies the bytes into the caller's memory itself, until it reads them back (journal/bug-302-read-into-mapping.md).

const (
	// maxCopyAttempts limits the copies of one segment.
	maxCopyAttempts = 1000
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
)

var errCopyDropped = fmt.Errorf("the destination pages of a read were dropped after each of %d copies: %w", maxCopyAttempts, syscall.EIO)

// findMappedDestination returns the memory that a direct READ fills, if that is known and may belong to a shared mapping.
func (fs *fileSystem) findMappedDestination(request request, input *fuse.ReadIn) []procfs.Segment {
	if !fs.mappings.MayHaveMappings() {
		return nil
	}
	thread := procfs.Thread(request.Pid)
	segments, start := fs.findReadBuffers(request)
	if input.Offset < start {
		return nil
	}
	if segments = sliceSegments(segments, input.Offset-start, uint64(input.Size)); segments == nil || thread.IsPrivateMemory(segments) {
		return nil
	}
	return segments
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
	if call.Number == unix.SYS_READ || call.Number == unix.SYS_READV || offset == math.MaxUint64 {
		if offset, err = thread.ReadPosition(descriptor); err != nil {
			return nil, 0
		}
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
	request.TruncateOutput(length)
	return fs.device.UseOwnMount(func(string) error {
		data := buffer[:length]
		for _, segment := range sliceSegments(destination, 0, uint64(length)) {
			if err := copyVerified(procfs.Thread(request.Pid), segment.Address, data[:segment.Length]); err != nil {
				return err
			}
			data = data[segment.Length:]
		}
		return nil
	})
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
