package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

type directoryUser struct {
	directory uint64
	thread    uint32
}

// requiredChild is the effect of ioctlRequireChild, until the next one or the release of handle. Unless child is 0, the directoryUser
// renames or removes a name only if that names the inode child. SMB renames and deletes an open file, whose name another site may reuse.
type requiredChild struct{ handle, child uint64 }

// applyRequiredChild returns the context for the rename or removal that request makes.
func (fs *fileSystem) applyRequiredChild(ctx context.Context, request request) context.Context {
	if required, exists := fs.requiredChildren.Load(directoryUser{request.id, request.Pid}); exists {
		return volume.WithRequiredChild(ctx, required.(requiredChild).child)
	}
	return ctx
}

// releaseRequiringDirectory is releaseDirectory that first ends the requirements of the handle.
func (fs *fileSystem) releaseRequiringDirectory(request request) error {
	input, _ := fusedev.ParseInput[fuse.ReleaseIn](request.Request)
	for user, required := range fs.requiredChildren.Range {
		if required.(requiredChild).handle == input.Fh {
			fs.requiredChildren.CompareAndDelete(user, required)
		}
	}
	return fs.releaseDirectory(request)
}
