package fusefs

import (
	"context"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// executeFlag is FMODE_EXEC, which marks the open of execve(2).
const executeFlag = 0x20

// AccessCheck returns EACCES unless caller has access to the fragment id.
type AccessCheck func(ctx context.Context, caller *pb.Credentials, id uint64, access permission.Access) error

// checkRequestAccess repeats the permission check of a request that reads, because the kernel may have ignored the reply
// with the current mode, and lets a privileged process pass root squash. The owners of the fragments check changes.
func (fs *fileSystem) checkRequestAccess(request request) error {
	access, isChecked := getRequiredAccess(request)
	switch {
	case !isChecked, fs.refresher.isOwnRequest(request):
		return nil
	case request.hasRootSquash:
		return fs.checkSquashedAccess(uninterruptible, request.getCaller(), request.id, access)
	case request.Opcode == fusedev.OpOpen: // openFile has the attributes without another read.
		return nil
	case fragment.IsSealed(request.id) && fs.device.HasCapability(fuse.CAP_POSIX_ACL): // The kernel's check was complete, and nothing changes.
		return nil
	}
	attributes, err := fs.readCheckedAttributes(request.id)
	if err != nil {
		return err
	}
	return request.checkAccess(&attributes, access)
}

// checkAccessCall repeats the kernel's check for a GETATTR of access(2) or chdir(2), if the kernel may lack the permissions in
// attributes. No request follows these calls that checkRequestAccess or an owner could refuse.
func (fs *fileSystem) checkAccessCall(request request, attributes *volume.Attributes) error {
	const accessCallNumber = 21 // This is access(2) of x86-64. On arm64 it is a call without a path.
	if request.Pid == 0 || fs.refresher.isOwnRequest(request) || !fs.cache.MayLackPermissions(request.NodeId, attributes) {
		return nil
	}
	call, err := procfs.Thread(request.Pid).ReadSystemCall()
	var access permission.Access
	switch {
	case err != nil || call.MayBe32Bit:
		return nil
	case call.Number == accessCallNumber:
		access = permission.Access(call.Arguments[1])
	case call.Number == unix.SYS_FACCESSAT || call.Number == unix.SYS_FACCESSAT2:
		access = permission.Access(call.Arguments[2])
	case call.Number == unix.SYS_CHDIR || call.Number == unix.SYS_FCHDIR:
		access = permission.Search
	default:
		return nil
	}
	stack := request.readStack()
	if !isPermissionStack(stack) {
		return nil
	}
	if hasFrame(stack, "link_path_walk") { // The directory is not the last of the path.
		access = permission.Search
	}
	if caller := request.getCaller(); !caller.HasUnknownGroups {
		return permission.CheckAccess(caller, access, attributes.GetPermissions())
	}
	return nil
}

// readCheckedAttributes returns the permissions of id. For a sealed root, GetPermissions would also need a lease on its name.
func (fs *fileSystem) readCheckedAttributes(id uint64) (volume.Attributes, error) {
	if fragment.IsSealed(id) {
		return fs.backend.GetAttributes(uninterruptible, id)
	}
	return fs.backend.GetPermissions(uninterruptible, id)
}

// mayCacheNames reports whether names in the directory of request may get a timeout. A walk through a cached name has only the
// kernel's check, which knows no root squash, and with the option noacl no ACL. All users must then be able to search the directory.
func (fs *fileSystem) mayCacheNames(request request) bool {
	if !request.hasRootSquash && fs.device.HasCapability(fuse.CAP_POSIX_ACL) {
		return true
	}
	attributes, err := fs.readCheckedAttributes(request.id)
	isCheckedByKernel := !request.hasRootSquash && attributes.ACL == ""
	return err == nil && (isCheckedByKernel || attributes.GetPermissions().IsGrantedToEveryone(permission.Search))
}

// checkAccess returns EACCES unless the thread of the request has access to the inode with attributes.
func (request request) checkAccess(attributes *volume.Attributes, access permission.Access) error {
	// Most checks depend on neither capabilities nor supplementary groups, and so need no read of /proc.
	permissions := attributes.GetPermissions()
	isSquashed := request.hasRootSquash && (request.Uid == 0 || request.Gid == 0)
	if !isSquashed && permissions.IsGrantedWithAnyGroups(request.Uid, request.Gid, access) || permissions.IsGrantedToEveryone(access) {
		return nil
	}
	caller := request.getCaller()
	if request.hasRootSquash {
		caller = permission.SquashRoot(caller)
	}
	return permission.CheckAccess(caller, access, permissions)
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
		return permission.Read, strings.HasPrefix(name.Name, "user.") || request.hasRootSquash && strings.HasPrefix(name.Name, "trusted.")
	case fusedev.OpMknod, fusedev.OpMkdir, fusedev.OpSymlink, fusedev.OpLink, fusedev.OpCreate, fusedev.OpTmpfile,
		fusedev.OpUnlink, fusedev.OpRmdir, fusedev.OpRename, fusedev.OpRename2:
		return permission.Write | permission.Search, request.hasRootSquash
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
