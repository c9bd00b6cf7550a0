package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// No reply with attributes can carry an ACL. The kernel asks for it with a GETXATTR, when it checks the access of a user
// other than the inode's, and keeps it until it next asks for the attributes. kernelcache/acl.go keeps that copy coherent.

// getCreator is getCaller for a request that creates an inode. Only the directory's owner knows whether umask applies.
func (request request) getCreator(umask uint32) *pb.Credentials {
	creator := request.getCaller().CloneVT()
	creator.Umask = umask
	return creator
}

// serveKnownACL answers a GETXATTR of an access ACL, if that needs no request to a node. That is so under a lease, and in each
// permission check: the kernel has just validated the mode, and gets the ACL that came with it. So a check neither
// waits nor fails a second time, and the rules for a refused or delayed GETATTR cover all of it.
func (fs *fileSystem) serveKnownACL(request request) (isServed bool, err error) {
	if request.Opcode != fusedev.OpGetxattr {
		return false, nil
	}
	input, name, _ := parseName[fuse.GetXAttrIn](request)
	if name.Name != permission.AccessACLXattr {
		return false, nil
	}
	if fs.internalNames.isInternal(request) {
		return true, syscall.ENODATA
	}
	fs.cache.BeginACLReply(request.NodeId)
	attributes, isCached := fs.backend.GetCachedAttributes(request.id)
	acl := attributes.ACL
	lacksLease := !isCached || attributes.Expiry == 0 && !attributes.IsSealed
	if lacksLease {
		isCheck := func() bool {
			return fs.refresher.isOwnRequest(request) || fs.internalNames.isRegistered(request.Pid) || request.isPermissionCheck(sleepTimeout)
		}
		if fragment.IsSealed(request.id) || !isCheck() {
			return false, nil
		}
		acl = fs.cache.GetSentACL(request.NodeId)
	}
	fs.cache.RecordACL(request.NodeId, acl)
	if lacksLease { // No recall would end the kernel's copy, which getxattr(2) returns without a request. The check still uses the reply.
		fs.cache.InvalidateACLs(request.NodeId)
	}
	if acl == "" {
		return true, syscall.ENODATA
	}
	return true, request.replySized([]byte(acl), input.Size)
}

// fetchACL answers the other requests for the ACL name. The kernel may keep the result only if a recall precedes its change.
func (fs *fileSystem) fetchACL(request request, name string, bufferSize uint32) error {
	fs.cache.BeginACLReply(request.NodeId)
	_, wasLeased := fs.backend.GetCachedAttributes(request.id)
	value, err := fs.backend.GetXattr(request.getReadContext(), request.id, name)
	if !fragment.IsSealed(request.id) && (name == permission.AccessACLXattr || !wasLeased) {
		fs.cache.InvalidateACLs(request.NodeId)
	}
	if err != nil {
		return err
	}
	return request.replySized(value, bufferSize)
}
