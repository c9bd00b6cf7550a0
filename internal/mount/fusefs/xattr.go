package fusefs

import (
	"cmp"
	"context"
	"math"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// XattrHandler answers the getxattr(2) of name by thread, whose user is uid.
type XattrHandler func(ctx context.Context, name string, thread procfs.Thread, uid uint32) error

func checkXattrName(name string) error {
	if !fragment.HasXattrNamespace(name) {
		return syscall.EOPNOTSUPP
	}
	return nil
}

// replySized sends value, or its length if the caller's bufferSize is 0.
func (request request) replySized(value []byte, bufferSize uint32) error {
	switch {
	case bufferSize == 0:
		fusedev.NewOutput[fuse.GetXAttrOut](request.Request).Size = uint32(len(value))
	case len(value) > int(bufferSize):
		return syscall.ERANGE
	default:
		copy(request.NewOutputBuffer(len(value)), value)
	}
	return nil
}

func (fs *fileSystem) getXattr(request request) error {
	input, name, _ := parseName[fuse.GetXAttrIn](request)
	if err := checkXattrName(name.Name); err != nil {
		if fs.serveOtherXattr != nil {
			err = fs.serveOtherXattr(request.GetServerContext(), name.Name, procfs.Thread(request.Pid), request.Uid)
		}
		return cmp.Or(err, request.replySized(nil, input.Size))
	}
	if permission.IsACLXattr(name.Name) {
		return fs.fetchACL(request, name.Name, input.Size)
	}
	if fs.refresher.isOwnRequest(request) {
		return syscall.ENODATA // The kernel would remove the file's capabilities before a chown.
	}
	value, err := fs.backend.GetXattr(request.getReadContext(), request.id, name.Name)
	if name.Name == state.CapabilityXattr && input.Size == 0 {
		fs.recordCapabilityProbe(request)
	}
	if err != nil {
		return err
	}
	return request.replySized(value, input.Size)
}

func (fs *fileSystem) listXattrs(request request) error {
	input, _ := fusedev.ParseInput[fuse.GetXAttrIn](request.Request)
	names, err := fs.backend.ListXattrs(uninterruptible, request.id)
	if err != nil {
		return err
	}
	var list []byte
	for _, name := range names {
		if request.isRoot() || !strings.HasPrefix(name, "trusted.") {
			list = append(append(list, name...), 0)
		}
	}
	return request.replySized(list, input.Size)
}

func (fs *fileSystem) setXattr(request request) error {
	input, name, value := parseName[struct { // fuse.SetXAttrIn is the layout with CAP_SETXATTR_EXT.
		fuse.InHeader
		size, flags uint32
	}](request)
	return fs.changeXattr(request, &pb.SetXattr{Name: []byte(name.Name), Value: append([]byte{}, value...), Flags: input.flags})
}

func (fs *fileSystem) removeXattr(request request) error {
	_, name, _ := parseName[fuse.InHeader](request)
	if name.Name == lockXattrName { // An asynchronous write can have released the lock before its request is served.
		fs.device.WaitForWrites(request.NodeId, math.MaxUint64)
	}
	fs.endSplitWrite(request.id)
	if name.Name == lockXattrName {
		fs.cache.ServeLockRequest(request.id)
	}
	return fs.changeXattr(request, &pb.SetXattr{Name: []byte(name.Name), Remove: true})
}

func (fs *fileSystem) changeXattr(request request, change *pb.SetXattr) error {
	if err := checkXattrName(string(change.Name)); err != nil {
		return err
	}
	return fs.backend.SetXattr(uninterruptible, request.getCaller(), request.id, change)
}
