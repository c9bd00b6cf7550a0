package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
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
	// offsetUnknown is that of io_uring, of an io_submit(2) that mixes both kinds, and of a thread that appends other bytes.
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
	switch fs.getOffsetSource(request, data) {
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
func (fs *fileSystem) getOffsetSource(request request, data []byte) offsetSource {
	thread := procfs.Thread(request.Pid)
	if name, _ := thread.ReadFile("comm"); strings.HasPrefix(name, "iou-") {
		return offsetUnknown
	}
	call, err := thread.ReadSystemCall()
	if errors.Is(err, procfs.ErrNoSystemCall) {
		return offsetFromCaller
	} else if err != nil {
		return offsetHidden
	}
	switch call.Number {
	case unix.SYS_PWRITEV2:
		if call.Arguments[5]&unix.RWF_APPEND == 0 {
			return offsetFromCaller
		} else if !fs.isPartOf(request, data, call.Arguments[1], call.Arguments[2], true) || !fs.isDescriptorOf(request, uint32(call.Arguments[0])) {
			return offsetUnknown
		}
		return offsetFromKernel
	case unix.SYS_IO_SUBMIT:
		return fs.getSubmittedOffsetSource(request, data, call.Arguments[1], call.Arguments[2])
	case unix.SYS_IO_URING_ENTER:
		return offsetUnknown
	case 379, 248, 393, 246: // These are pwritev2 and io_submit of 32-bit x86 and Arm.
		return offsetHidden
	}
	return offsetFromCaller
}

// isPartOf reports whether data is a part into which the kernel splits the buffer of length bytes at address, or
// the vector of length segments. An earlier asynchronous write can arrive while its thread waits in a later call.
func (fs *fileSystem) isPartOf(request request, data []byte, address, length uint64, isVector bool) (isPart bool) {
	thread, segments := procfs.Thread(request.Pid), []procfs.Segment{{Address: address, Length: length}}
	_ = fs.device.UseOwnMount(func(string) error { // Unreadable memory is no match.
		if isVector {
			segments = make([]procfs.Segment, min(length, maxSegmentCount))
			if err := thread.ReadValue(address, segments); err != nil {
				return err
			}
		}
		for start := uint64(0); !isPart; start += fusedev.MaxTransferSize {
			parts := sliceSegments(segments, start, uint64(len(data)))
			if parts == nil {
				return nil
			}
			var content []byte
			for _, part := range parts {
				content = append(content, make([]byte, part.Length)...)
				if err := thread.ReadMemory(part.Address, content[uint64(len(content))-part.Length:]); err != nil {
					return err
				}
			}
			isLast := sliceSegments(segments, start, uint64(len(data))+1) == nil
			isPart = bytes.Equal(content, data) && (isLast || len(data) == fusedev.MaxTransferSize)
		}
		return nil
	})
	return isPart
}

// controlBlock is the start of struct iocb on a little-endian machine.
type controlBlock struct {
	_               uint64
	_               uint32
	Flags           uint32
	Opcode          uint16
	_               uint16
	Descriptor      uint32
	Address, Length uint64
}

// getSubmittedOffsetSource reads the flags of the count control blocks whose pointers the thread of request has at address.
func (fs *fileSystem) getSubmittedOffsetSource(request request, data []byte, count, address uint64) offsetSource {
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
	var hasAppend, hasPositionalWrite, isAppended bool
	for _, block := range blocks {
		if (block.Opcode == opcodeWrite || block.Opcode == opcodeWriteVector) && fs.isDescriptorOf(request, block.Descriptor) {
			isAppend := block.Flags&unix.RWF_APPEND != 0
			hasAppend, hasPositionalWrite = hasAppend || isAppend, hasPositionalWrite || !isAppend
			isAppended = isAppended || isAppend && fs.isPartOf(request, data, block.Address, block.Length, block.Opcode == opcodeWriteVector)
		}
	}
	switch {
	case !hasAppend:
		return offsetFromCaller
	case isAppended && !hasPositionalWrite:
		return offsetFromKernel
	default:
		return offsetUnknown
	}
}
