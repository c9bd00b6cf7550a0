package fusefs

import (
	"context"
	"errors"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// executeFlag is FMODE_EXEC, which marks the open of execve(2).
const executeFlag = 0x20

// AccessCheck returns EACCES unless caller has access to the fragment id.
type AccessCheck func(ctx context.Context, caller *pb.Credentials, id uint64, access permission.Access) error

// checkSquashedRequest makes the permission check that the kernel skips for a privileged process.
// The owners of the fragments check changes too.
func (fs *fileSystem) checkSquashedRequest(request request) error {
	access, isChecked := getRequiredAccess(request)
	if !isChecked {
		return nil
	}
	// Most checks pass without the supplementary groups, which cost a read of /proc.
	err := fs.checkSquashedAccess(uninterruptible, &pb.Credentials{Uid: request.Uid, Gid: request.Gid}, request.id, access)
	if errors.Is(err, syscall.EACCES) {
		err = fs.checkSquashedAccess(uninterruptible, request.getCallerWithGroups(), request.id, access)
	}
	return err
}

// getRequiredAccess returns the access that request needs to the fragment that it addresses.
// Requests on open handles are not checked.
func getRequiredAccess(request request) (access permission.Access, isChecked bool) {
	switch request.Opcode {
	case fusedev.OpLookup:
		return permission.Search, true
	case fusedev.OpOpendir:
		return permission.Read, true
	case fusedev.OpOpen:
		input, _ := fusedev.ParseInput[fuse.OpenIn](request.Request)
		return getOpenAccess(input.Flags), true
	case fusedev.OpGetxattr:
		_, name, _ := parseName[fuse.GetXAttrIn](request)
		return permission.Read, !strings.HasPrefix(name.Name, "security.") // The kernel reads these for itself.
	case fusedev.OpMknod, fusedev.OpMkdir, fusedev.OpSymlink, fusedev.OpLink, fusedev.OpCreate,
		fusedev.OpUnlink, fusedev.OpRmdir, fusedev.OpRename, fusedev.OpRename2:
		return permission.Write | permission.Search, true
	}
	return 0, false
}

// getOpenAccess returns the access that the flags of open(2) need.
func getOpenAccess(flags uint32) (access permission.Access) {
	if flags&executeFlag != 0 {
		return permission.Search
	}
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		access |= permission.Read
	}
	if !isReadOnly(flags) {
		access |= permission.Write
	}
	return access
}
