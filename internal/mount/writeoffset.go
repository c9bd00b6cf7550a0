package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/volume"
)

// offsetSource says who chose the offset of a WRITE. The request does not: the kernel sends a call with
// RWF_APPEND as a write at its cached size (journal/kernel-pages.md).
type offsetSource int

const (
	offsetFromCaller offsetSource = iota
	offsetFromKernel
	// offsetUnknown is that of an asynchronous call, whose flags are in the caller's memory.
	offsetUnknown
)

// storeWrite writes data where its caller expects it, and returns that offset.
func (fs *fileSystem) storeWrite(ctx context.Context, request request, input *fuse.WriteIn, data []byte, start kernelcache.WriteStart) (uint64, error) {
	handle, offset := fs.getHandle(input.Fh), input.Offset
	switch {
	case start.IsAtMarker || input.Flags&syscall.O_APPEND != 0:
		return handle.Append(ctx, data)
	case !start.MayBeAtEnd:
		return offset, handle.Write(ctx, data, offset)
	}
	err := handle.WriteAtEnd(ctx, data, offset)
	if !errors.Is(err, volume.ErrSizeChanged) {
		return offset, err
	}
	switch source := getOffsetSource(request.Pid); {
	case source == offsetFromKernel:
		return handle.Append(ctx, data)
	case source == offsetUnknown && fs.cache.IsOvertaken(request.id, start):
		// It may be an append that would overwrite another mount's. A repetition finds the marker.
		if dataOffset, seekErr := handle.Seek(ctx, offset, unix.SEEK_DATA); seekErr == nil && dataOffset < offset+uint64(len(data)) {
			return offset, err
		}
	}
	return offset, handle.Write(ctx, data, offset)
}

// getOffsetSource reads the system call in which thread waits. Without the right to, it assumes the usual case.
func getOffsetSource(thread uint32) offsetSource {
	const flagsIndex = 6
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", thread))
	if strings.HasPrefix(string(name), "iou-") {
		return offsetUnknown
	}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", thread))
	fields := strings.Fields(string(line))
	if len(fields) <= flagsIndex {
		return offsetFromCaller
	}
	switch number, _ := strconv.Atoi(fields[0]); number {
	case unix.SYS_IO_SUBMIT, unix.SYS_IO_URING_ENTER:
		return offsetUnknown
	case unix.SYS_PWRITEV2:
		if flags, _ := strconv.ParseUint(fields[flagsIndex], 0, 64); flags&unix.RWF_APPEND != 0 {
			return offsetFromKernel
		}
	}
	return offsetFromCaller
}
