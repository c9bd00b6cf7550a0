package fusefs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// offsetSource says who chose the offset of a WRITE. The request does not: the kernel sends a call with
// RWF_APPEND as a write at its cached size (journal/append-offsets.md).
type offsetSource int

const (
	offsetFromCaller offsetSource = iota
	offsetFromKernel
	// offsetUnknown is that of io_uring, and of an io_submit(2) that mixes both kinds.
	offsetUnknown
	// offsetHidden is that of a thread whose system call this process may not read.
	offsetHidden
)

// errOvertaken has an errno after which most runtimes repeat a synchronous write.
var errOvertaken = fmt.Errorf("another mount has changed the file's size during a write that may have RWF_APPEND: %w", syscall.EINTR)

// storeWrite writes data where its caller expects it, and returns that offset.
func (fs *fileSystem) storeWrite(ctx context.Context, request request, input *fuse.WriteIn, data []byte, write *kernelcache.Write) (uint64, error) {
	handle, offset := fs.getHandle(input.Fh), input.Offset
	switch {
	case write.IsAtMarker || input.Flags&syscall.O_APPEND != 0:
		return handle.Append(ctx, data)
	case !write.MayBeAtEnd:
		return offset, handle.Write(ctx, data, offset)
	}
	err := handle.WriteAtEnd(ctx, data, offset)
	if !errors.Is(err, volume.ErrSizeChanged) {
		return offset, err
	}
	// A repetition of a failed write finds the marker.
	thread := procfs.Thread(request.Pid)
	switch source := getOffsetSource(thread); {
	case source == offsetFromKernel:
		return handle.Append(ctx, data)
	case source == offsetUnknown && write.IsOvertaken(func() bool { return isWaitingForExtension(thread) }):
		return offset, err
	case source == offsetHidden && write.IsOvertaken(nil) && !isHoleBeforeData(ctx, handle, offset, len(data)):
		return offset, errOvertaken
	}
	return offset, handle.Write(ctx, data, offset)
}

// isHoleBeforeData reports whether a range is empty, and the file has data after it. An append that lands there gives the
// same content as one that precedes the other mount's write, so writers of disjoint ranges need not fail.
func isHoleBeforeData(ctx context.Context, handle Handle, offset uint64, length int) bool {
	dataOffset, err := handle.Seek(ctx, offset, unix.SEEK_DATA)
	return err == nil && dataOffset >= offset+uint64(length)
}

// getOffsetSource reads the system call in which thread waits.
func getOffsetSource(thread procfs.Thread) offsetSource {
	const argumentCount = 6
	if name, _ := thread.ReadFile("comm"); strings.HasPrefix(name, "iou-") {
		return offsetUnknown
	}
	call, err := thread.ReadWhenAsleep("syscall", kernelcache.ReplyMargin)
	if err != nil {
		return offsetHidden
	}
	fields := strings.Fields(call)
	if len(fields) <= argumentCount { // Only an asynchronous write within the kernel's size lets its thread go on.
		return offsetFromCaller
	}
	getArgument := func(index int) uint64 {
		value, _ := strconv.ParseUint(fields[1+index], 0, 64)
		return value
	}
	switch number, _ := strconv.Atoi(fields[0]); number {
	case unix.SYS_IO_SUBMIT:
		return getSubmittedOffsetSource(thread, getArgument(1), getArgument(2))
	case unix.SYS_IO_URING_ENTER:
		return offsetUnknown
	case unix.SYS_PWRITEV2:
		if getArgument(5)&unix.RWF_APPEND != 0 {
			return offsetFromKernel
		}
	}
	return offsetFromCaller
}

// isWaitingForExtension reports whether the kernel keeps thread waiting for an asynchronous write, as it does
// only for one past its cached size.
func isWaitingForExtension(thread procfs.Thread) bool {
	function, _ := thread.ReadWhenAsleep("wchan", kernelcache.ReplyMargin)
	return strings.Contains(function, "fuse_direct_IO")
}

// controlBlock is the start of struct iocb on a little-endian machine.
type controlBlock struct {
	_      uint64
	_      uint32
	Flags  uint32
	Opcode uint16
}

// getSubmittedOffsetSource reads the flags of the count control blocks whose pointers thread has at address.
func getSubmittedOffsetSource(thread procfs.Thread, count, address uint64) offsetSource {
	const opcodeWrite, opcodeWriteVector, maxCount = 1, 8, 1 << 12
	memory, err := thread.OpenFile("mem")
	if err != nil {
		return offsetUnknown
	}
	defer memory.Close()
	readValue := func(address uint64, value any) error {
		return binary.Read(io.NewSectionReader(memory, int64(address), int64(binary.Size(value))), binary.NativeEndian, value)
	}
	pointers := make([]uint64, min(count, maxCount))
	if count > maxCount || readValue(address, pointers) != nil {
		return offsetUnknown
	}
	var hasAppend, hasPositionalWrite bool
	for _, pointer := range pointers {
		var block controlBlock
		if readValue(pointer, &block) != nil {
			return offsetUnknown
		}
		if isAppend := block.Flags&unix.RWF_APPEND != 0; block.Opcode == opcodeWrite || block.Opcode == opcodeWriteVector {
			hasAppend, hasPositionalWrite = hasAppend || isAppend, hasPositionalWrite || !isAppend
		}
	}
	switch {
	case hasAppend == hasPositionalWrite:
		return offsetUnknown
	case hasAppend:
		return offsetFromKernel
	default:
		return offsetFromCaller
	}
}
