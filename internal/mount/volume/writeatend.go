package volume

import (
	"context"
	"fmt"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// ErrSizeChanged is the failure of WriteAtEnd.
var ErrSizeChanged = fmt.Errorf("another mount has changed the file's size during the write: %w", syscall.EAGAIN)

// WriteAtEnd is Write if size is the size of the file. Otherwise it writes nothing.
func (handle *Handle) WriteAtEnd(ctx context.Context, data []byte, size uint64) error {
	if err := checkFileRange(size, uint64(len(data))); err != nil || len(data) == 0 {
		return err
	}
	return handle.changeFile(ctx, func(writer *fileWriter, base *pb.Inode) error {
		if writer.buffer.GetSize(base) != size {
			return ErrSizeChanged
		}
		writer.writeLocked(data, size, clock.GetWallTime().UnixNano())
		return nil
	})
}
