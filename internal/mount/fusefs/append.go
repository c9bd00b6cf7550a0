package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// failedPart is a handle's latest WRITE if that has failed, and may be a part of a longer append.
type failedPart struct {
	thread uint32
	end    uint64
	err    error
}

// writeInOrder is writeFile. The kernel sends all parts of an asynchronous append at once, under the inode's
// lock. Each goes to the true end of the file, so it must wait for the previous one, and fail if that did.
// With RWF_APPEND, a part looks like any other write.
func (fs *fileSystem) writeInOrder(request request) error {
	input, data := fusedev.ParseInput[fuse.WriteIn](request.Request)
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return fs.writeFile(request)
	}
	request.WaitForLowerWrites(input.Offset)
	file := fs.files.getState(input.Fh)
	var err error
	previous := file.failedPart.Swap(nil)
	isContinuation := previous != nil && previous.thread == request.Pid && previous.end == input.Offset
	isAppend := input.Flags&syscall.O_APPEND != 0 || input.Offset > fragment.MaxFileSize || fs.cache.MayBeAtEnd(request.id, input.Offset)
	if isContinuation {
		err = previous.err
	} else {
		err = fs.writeFile(request)
	}
	// The kernel ends a part at MaxTransferSize or at its limit of pages, each of which has at least one byte.
	if err != nil && (isAppend || isContinuation) && len(data) >= fs.device.GetPageLimit() {
		file.failedPart.Store(&failedPart{request.Pid, input.Offset + uint64(len(data)), err})
	}
	return err
}

func (backend cacheBackend) WatchBacklog() func() bool { return backend.fs.device.WatchBacklog() }
