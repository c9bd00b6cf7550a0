package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// These commands give an SMB server what POSIX lacks. packaging/samba/vfs_roamfs.h has the same numbers.
const (
	ioctlSetLockOptions = 0x52f1 // _IO('R', 0xf1)
	ioctlRequireChild   = 0x52f2 // _IO('R', 0xf2)
	ioctlSetShareMode   = 0x52f3 // _IO('R', 0xf3)
	ioctlTestXattrs     = 0x52f4 // _IO('R', 0xf4)
)

func (fs *fileSystem) serveIoctl(request request) error {
	input, _ := fusedev.ParseInput[fuse.IoctlIn](request.Request)
	fusedev.NewOutput[fuse.IoctlOut](request.Request)
	switch isDirectory := input.Flags&fuse.IOCTL_DIR != 0; {
	case input.Cmd == ioctlSetLockOptions && !isDirectory:
		return fs.files.getState(input.Fh).lockOptions.setFlags(request.Uid, input.Arg)
	case input.Cmd == ioctlSetShareMode && !isDirectory:
		return fs.setShareMode(request, fs.getHandle(input.Fh), input.Arg)
	case input.Cmd == ioctlTestXattrs && isDirectory:
		return fs.testXattrs(request)
	case input.Cmd == ioctlRequireChild && isDirectory:
		fs.requiredChildren.Store(directoryUser{request.id, request.Pid}, requiredChild{input.Fh, input.Arg})
		return nil
	}
	return syscall.ENOTTY
}

// testXattrs returns the refusal for which a read of the extended attributes of the directory would wait. A path pin does not have them.
func (fs *fileSystem) testXattrs(request request) error {
	if fs.waits == nil {
		return nil
	}
	_, err := fs.backend.ListXattrs(uninterruptible, request.id)
	return err
}
