package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// writeInOrder is writeFile. The kernel sends all parts of an asynchronous append at once, under the inode's
// lock. Each goes to the true end of the file, so it must wait for the previous one, and fail if that did.
// With RWF_APPEND, a part looks like any other write.
func (fs *fileSystem) writeInOrder(request request) error {
	input, data := fusedev.ParseInput[fuse.WriteIn](request.Request)
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		return fs.writeFile(request)
	}
	fs.endSplitRead(request)
	fs.device.WaitForWrites(request.NodeId, request.Unique)
	err := fs.getSplitWrite(request.id).getFailure(request, input)
	if err == nil {
		err = fs.writeFile(request)
	}
	if err != nil && fs.mayContinue(request, len(data)) {
		fs.failSplitWrite(request, input, len(data), err)
	}
	return err
}

func (backend cacheBackend) WatchBacklog() func() bool { return backend.fs.device.WatchBacklog() }
