package fusefs

import (
	"context"
	"errors"
	"fmt"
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
	// offsetUnknown is that of io_uring, of an io_submit(2) that mixes both kinds, and of a thread that has gone on.
	offsetUnknown
	// offsetHidden is that of a thread whose system call this process cannot read.
	offsetHidden
)

// errOvertaken has an errno after which most runtimes repeat a synchronous write.
var errOvertaken = fmt.Errorf("another mount has changed the file's size during a write that may have RWF_APPEND: %w", syscall.EINTR)

// storeWrite writes data where its caller expects it, and returns that offset.
func (fs *fileSystem) storeWrite(ctx context.Context, request request, input *fuse.WriteIn, data []byte, write *kernelcache.Write) (uint64, error) {
	handle, offset := fs.getHandle(input.Fh), input.Offset
	switch {
	case input.Flags&syscall.O_APPEND != 0 || write.IsAtMarker && !isExplicitOffset(procfs.Thread(request.Pid), offset):
		return handle.Append(ctx, data)
	case !write.MayBeAtEnd || write.IsAtMarker:
		return offset, handle.Write(ctx, data, offset)
	}
	err := handle.WriteAtEnd(ctx, data, offset)
	if !errors.Is(err, volume.ErrSizeChanged) {
		return offset, err
	}
	switch fs.getOffsetSource(request) {
	case offsetFromKernel:
		return handle.Append(ctx, data)
	case offsetFromCaller:
		return offset, handle.Write(ctx, data, offset)
	case offsetHidden:
		err = errOvertaken
	case offsetUnknown:
	}
	write.Reject(ctx)
	return offset, err
}

// isExplicitOffset reports whether thread is known to wait in a positional write at offset.
func isExplicitOffset(thread procfs.Thread, offset uint64) bool {
	call, err := thread.ReadSystemCall()
	isPositional := call.Number == unix.SYS_PWRITE64 || call.Number == unix.SYS_PWRITEV || call.Number == unix.SYS_PWRITEV2 && call.Arguments[5]&unix.RWF_APPEND == 0
	return err == nil && isPositional && call.Arguments[3] == offset
}

// getOffsetSource reads the system call in which the thread of request waits. An append extends the kernel's size, so
// the kernel keeps its thread waiting, also if it is asynchronous.
func (fs *fileSystem) getOffsetSource(request request) offsetSource {
	thread := procfs.Thread(request.Pid)
	if name, _ := thread.ReadFile("comm"); strings.HasPrefix(name, "iou-") {
		return offsetUnknown
	}
	call, err := thread.ReadSystemCall()
	if errors.Is(err, procfs.ErrNoSystemCall) {
		return offsetUnknown
	} else if err != nil {
		return offsetHidden
	}
	switch call.Number {
	case unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_PWRITE64, unix.SYS_PWRITEV, unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE:
		return offsetFromCaller
	case unix.SYS_PWRITEV2:
		if call.Arguments[5]&unix.RWF_APPEND == 0 {
			return offsetFromCaller
		} else if fs.isDescriptorOf(request, uint32(call.Arguments[0])) {
			return offsetFromKernel
		}
	case unix.SYS_IO_SUBMIT:
		return fs.getSubmittedOffsetSource(request, call.Arguments[1], call.Arguments[2])
	case unix.SYS_IO_URING_ENTER, unix.SYS_IO_GETEVENTS, unix.SYS_IO_PGETEVENTS:
		return offsetUnknown
	}
	return offsetHidden // A 32-bit program has other numbers.
}

// controlBlock is the start of struct iocb on a little-endian machine.
type controlBlock struct {
	_          uint64
	_          uint32
	Flags      uint32
	Opcode     uint16
	_          uint16
	Descriptor uint32
}

// getSubmittedOffsetSource reads the flags of the count control blocks whose pointers the thread of request has at address.
func (fs *fileSystem) getSubmittedOffsetSource(request request, count, address uint64) offsetSource {
	const opcodeWrite, opcodeWriteVector, maxCount = 1, 8, 1 << 12
	if count > maxCount {
		return offsetUnknown
	}
	thread, pointers, blocks := procfs.Thread(request.Pid), make([]uint64, count), make([]controlBlock, count)
	if fs.device.UseOwnMount(func(string) error {
		err := thread.ReadValue(address, pointers)
		for index := 0; err == nil && index < len(blocks); index++ {
			err = thread.ReadValue(pointers[index], &blocks[index])
		}
		return err
	}) != nil {
		return offsetUnknown
	}
	var hasAppend, hasPositionalWrite bool
	for _, block := range blocks {
		if (block.Opcode == opcodeWrite || block.Opcode == opcodeWriteVector) && fs.isDescriptorOf(request, block.Descriptor) {
			isAppend := block.Flags&unix.RWF_APPEND != 0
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
