package fusefs

import (
	"fmt"
	"math"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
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

// translateLockRange corrects a range that the kernel has derived from the marker, as it does for SEEK_END.
func (fs *fileSystem) translateLockRange(file uint64, lock *pb.Lock) error {
	marker := fs.cache.GetMarker(file)
	isNearMarker := func(offset uint64) bool {
		return marker != 0 && max(offset, marker)-min(offset, marker) <= fragment.MaxFileSize
	}
	if !isNearMarker(lock.Start) {
		return nil
	}
	attributes, err := fs.backend.GetAttributes(uninterruptible, file)
	if err != nil {
		return err
	} else if lock.Start+attributes.Size < marker {
		return syscall.EINVAL
	}
	if lock.Start += attributes.Size - marker; lock.End != math.MaxInt64 {
		lock.End += attributes.Size - marker
	}
	return nil
}
