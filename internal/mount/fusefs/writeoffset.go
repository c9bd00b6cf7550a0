package fusefs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// offsetSource says who chose the offset of a WRITE. The request does not: the kernel sends a call with
// RWF_APPEND as a write at its cached size (journal/kernel-pages.md).
type offsetSource int

const (
	offsetFromCaller offsetSource = iota
	offsetFromKernel
	// offsetUnknown is that of io_uring, and of an io_submit(2) that mixes both kinds.
	offsetUnknown
)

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
	switch source := getOffsetSource(request.Pid); {
	case source == offsetFromKernel:
		return handle.Append(ctx, data)
	case source == offsetUnknown && write.IsOvertaken(func() bool { return isWaitingForExtension(request.Pid) }):
		return offset, err // A repetition finds the marker.
	}
	return offset, handle.Write(ctx, data, offset)
}

// getOffsetSource reads the system call in which thread waits. Without the right to, it assumes the usual case.
func getOffsetSource(thread uint32) offsetSource {
	const argumentCount = 6
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", thread))
	if strings.HasPrefix(string(name), "iou-") {
		return offsetUnknown
	}
	fields := strings.Fields(readWhenAsleep(thread, "syscall", "running\n"))
	if len(fields) <= argumentCount {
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
func isWaitingForExtension(thread uint32) bool {
	return strings.Contains(readWhenAsleep(thread, "wchan", "0"), "fuse_direct_IO")
}

// readWhenAsleep returns the file name of thread in /proc, which has runningText until thread sleeps.
func readWhenAsleep(thread uint32, name, runningText string) string {
	for deadline := time.Now().Add(kernelcache.ReplyMargin); ; time.Sleep(time.Millisecond) {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", thread, name))
		if string(content) != runningText || time.Now().After(deadline) {
			return string(content)
		}
	}
}

// controlBlock is the start of struct iocb on a little-endian machine.
type controlBlock struct {
	_      uint64
	_      uint32
	Flags  uint32
	Opcode uint16
}

// getSubmittedOffsetSource reads the flags of the count control blocks whose pointers thread has at address.
func getSubmittedOffsetSource(thread uint32, count, address uint64) offsetSource {
	const opcodeWrite, opcodeWriteVector, maxCount = 1, 8, 1 << 12
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", thread))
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
