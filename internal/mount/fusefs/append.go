package fusefs

import (
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// failedAppendLifetime is longer than the kernel takes to send the next part of a call.
const failedAppendLifetime = time.Second

// failedAppends maps the appendPart that would follow a failed one to that failure.
type failedAppends struct{ errors sync.Map }

type appendPart struct {
	nodeID, offset uint64
	thread         uint32
}

// writeInOrder is writeFile. The kernel sends all parts of an asynchronous append at once, under the inode's
// lock. Each goes to the true end of the file, so it must wait for the previous one, and fail if that did.
func (fs *fileSystem) writeInOrder(request request) error {
	input, data := fusedev.ParseInput[fuse.WriteIn](request.Request)
	if input.Flags&syscall.O_APPEND == 0 && input.Offset <= fragment.MaxFileSize {
		return fs.writeFile(request)
	}
	request.WaitForLowerWrites(input.Offset)
	part := appendPart{request.NodeId, input.Offset, request.Pid}
	failure, _ := fs.failedAppends.errors.LoadAndDelete(part)
	err, hasFailed := failure.(error)
	if !hasFailed {
		err = fs.writeFile(request)
	}
	if err != nil {
		part.offset += uint64(len(data))
		fs.failedAppends.errors.Store(part, err)
		time.AfterFunc(failedAppendLifetime, func() { fs.failedAppends.errors.Delete(part) })
	}
	return err
}
