package client

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// CopyRange is copy_file_range(2): it copies length bytes at sourceOffset of source, or those up to its end, to offset. Both files
// must belong to one Client. They share the stored bytes, so nothing is transferred if the file's site has those. A long copy takes
// several steps, each of which reads at one instant and writes at another. Like a write, it is saved by Sync or Close.
func (file *File) CopyRange(source *File, sourceOffset, offset, length int64) (copiedLength int64, err error) {
	if source.id == file.id { // A step can extend the file, and the next one must not copy those bytes.
		info, err := source.Stat()
		if err != nil {
			return 0, err
		}
		length = min(length, max(info.Size()-sourceOffset, 0))
	}
	for copiedLength < length || length < 0 {
		var stepLength int64
		stepLength, err = file.shareRange(source, sourceOffset+copiedLength, offset+copiedLength, length-copiedLength)
		if errors.Is(err, volume.ErrCannotShare) {
			section := io.NewSectionReader(source, sourceOffset+copiedLength, min(length-copiedLength, MaxAtomicWrite))
			stepLength, err = io.CopyBuffer(io.NewOffsetWriter(file, offset+copiedLength), section, make([]byte, section.Size()))
		}
		if copiedLength += stepLength; stepLength == 0 || err != nil {
			break
		}
	}
	return copiedLength, err
}

// shareRange is one step of CopyRange. It holds one file's lifetime at a time, so that it cannot deadlock with a Close.
func (file *File) shareRange(source *File, sourceOffset, offset, length int64) (copiedLength int64, err error) {
	var copied *volume.CopiedRange
	err = source.useHandle("copy", source.isReadable(), func(ctx context.Context) (err error) {
		if source.client != file.client {
			return syscall.EXDEV
		}
		if min(sourceOffset, offset, length) < 0 {
			return syscall.EINVAL
		}
		copied, err = source.handle.ReadForCopy(ctx, uint64(sourceOffset), uint64(length))
		return err
	})
	if err != nil {
		return 0, err
	}
	err = file.useHandle("copy", file.isWritable() && file.flags&os.O_APPEND == 0, func(ctx context.Context) error {
		if source.id == file.id && max(offset, sourceOffset)-min(offset, sourceOffset) < length {
			return syscall.EINVAL
		}
		if err := file.handle.PrepareCopy(ctx, copied); err != nil {
			return err
		}
		return file.handle.WriteCopy(ctx, copied, uint64(offset))
	})
	if err != nil {
		return 0, err
	}
	return int64(copied.Length), nil
}

// PunchHole makes length bytes at offset read as zeros, atomically, and frees their space. The size of the file stays.
func (file *File) PunchHole(offset, length int64) error {
	return file.useHandle("fallocate", file.isWritable(), func(ctx context.Context) error {
		if offset < 0 || length <= 0 {
			return syscall.EINVAL
		}
		return file.handle.ZeroRange(ctx, uint64(offset), uint64(length), true)
	})
}
