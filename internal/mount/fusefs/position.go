package fusefs

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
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

// translateLockRange corrects a range that the kernel has derived from its own size of the file, as it does for SEEK_END.
func (fs *fileSystem) translateLockRange(request request, file *openFile, lock *pb.Lock) error {
	kernelSize, isFromEnd := fs.findLockBase(request, file, lock)
	if !isFromEnd {
		return nil
	}
	attributes, err := fs.backend.GetAttributes(uninterruptible, request.id)
	if err != nil {
		return err
	} else if lock.Start+attributes.Size < kernelSize {
		return syscall.EINVAL
	}
	if lock.Start += attributes.Size - kernelSize; lock.End != math.MaxInt64 {
		lock.End += attributes.Size - kernelSize
	}
	return nil
}

// findLockBase returns the size that the kernel has added to the range of lock, if that is known to have been the marker or may be outdated.
func (fs *fileSystem) findLockBase(request request, file *openFile, lock *pb.Lock) (kernelSize uint64, isFromEnd bool) {
	if marker := fs.cache.GetMarker(request.id); marker != 0 && max(lock.Start, marker)-min(lock.Start, marker) <= fragment.MaxFileSize {
		return marker, true
	} else if lock.IsFlock || !file.kind.NeedsNoLease || !file.kind.IsAppending { // A recall gives the other handles the marker.
		return 0, false
	}
	argument, isKnown := fs.readLockArgument(procfs.Thread(request.Pid))
	return lock.Start - uint64(argument.Start+min(argument.Length, 0)), isKnown && argument.Whence == io.SeekEnd
}

// lockArgument is the start of struct flock on a 64-bit machine.
type lockArgument struct {
	Type, Whence  int16
	_             int32
	Start, Length int64
}

// lockArgument32 is the start of struct flock, or with int64 that of struct flock64, on i386.
type lockArgument32[Offset int32 | int64] struct {
	Type, Whence  int16
	Start, Length Offset
}

func readLockArgument32[Offset int32 | int64](thread procfs.Thread, address uint64) (lockArgument, error) {
	var argument lockArgument32[Offset]
	err := thread.ReadValue(address, &argument)
	return lockArgument{Whence: argument.Whence, Start: int64(argument.Start), Length: int64(argument.Length)}, err
}

// readLockArgument returns that of the fcntl(2) in which thread waits.
func (fs *fileSystem) readLockArgument(thread procfs.Thread) (argument lockArgument, isKnown bool) {
	// These are the numbers of i386 and of 32-bit Arm. The commands above lastShortCommand take struct flock64.
	const fcntlNumber, fcntl64Number, lastShortCommand = 55, 221, 7
	call, err := thread.WaitForSystemCall()
	is32Bit := call.MayBe32Bit && (call.Number == fcntlNumber || call.Number == fcntl64Number)
	if err != nil || !is32Bit && call.Number != unix.SYS_FCNTL {
		return argument, false
	}
	command, address := call.Arguments[1], call.Arguments[2]
	err = fs.device.UseOwnMount(func(string) (err error) {
		switch {
		case is32Bit && command <= lastShortCommand:
			argument, err = readLockArgument32[int32](thread, address)
		case is32Bit && runtime.GOARCH == "amd64": // Arm aligns the offsets as a 64-bit machine does.
			argument, err = readLockArgument32[int64](thread, address)
		default:
			err = thread.ReadValue(address, &argument)
		}
		return err
	})
	return argument, err == nil
}
