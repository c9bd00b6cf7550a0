package fusefs

import (
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// The position after an append is the kernel's file size plus the length, and no reply can correct it. If that size
// was the marker, a read from there would find a false end of file (journal/append-offsets.md).

var errUnknownPosition = fmt.Errorf("the offset is derived from the position after an earlier append, which another mount had overtaken: %w", syscall.EOVERFLOW)

// markedAppend is an append that the kernel sent with kernelOffset, which is a marker, and that went to offset.
type markedAppend struct{ kernelOffset, offset uint64 }

// translateOffset returns the offset in the file that a read at kernelOffset means.
func (file *openFile) translateOffset(kernelOffset uint64) (uint64, error) {
	if kernelOffset < kernelcache.SizeMarker/2 {
		return kernelOffset, nil
	}
	switch last := file.lastMarkedAppend.Load(); {
	case last == nil:
		return kernelOffset, nil
	case kernelOffset < last.kernelOffset:
		return 0, errUnknownPosition
	default:
		return last.offset + (kernelOffset - last.kernelOffset), nil
	}
}
