package fusefs

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// AllowUntraceableFlag is the flag of "roamfs mount" that sets Mount.AllowsUntraceableCallers.
const AllowUntraceableFlag = "allow-untraceable-callers"

// admitCaller returns EACCES for a request whose right result can depend on what the mount cannot do: read the caller's
// system call, or reach its own root, through which it corrects the kernel's size of an open file. The caller must call
// release after the request. Until then the root is retained, so that no lazy unmount can come between this check and the open.
func (fs *fileSystem) admitCaller(request request) (release func(), err error) {
	release = func() {}
	if fs.allowsUntraceableCallers {
		return release, nil
	}
	if request.Pid == 0 && needsTraceableCaller(request) {
		return nil, fs.refuseCaller(request, "it is outside the mount's PID namespace")
	}
	opensMutableFile := (request.Opcode == fusedev.OpOpen || request.Opcode == fusedev.OpCreate || request.Opcode == fusedev.OpTmpfile) && !fragment.IsSealed(request.id)
	if !opensMutableFile {
		return release, nil
	}
	fs.device.RetainRoot()
	if !fs.device.HasRoot() {
		fs.device.ReleaseRoot()
		return nil, fs.refuseCaller(request, "no mount point shows the mount's root, as after a lazy unmount")
	}
	return fs.device.ReleaseRoot, nil
}

func (fs *fileSystem) refuseCaller(request request, reason string) error {
	fs.untraceableLogs.Do(func() {
		fs.logger.Warn("refused a caller with EACCES; --"+AllowUntraceableFlag+" serves it, and can lose data", "reason", reason, "uid", request.Uid, "opcode", request.Opcode)
	})
	return syscall.EACCES
}

// needsTraceableCaller reports whether request opens or changes something. Requests that save or release what a traceable
// caller has left do not, since the kernel sends those from any thread.
func needsTraceableCaller(request request) bool {
	switch request.Opcode {
	case fusedev.OpOpen, fusedev.OpCreate, fusedev.OpOpendir,
		fusedev.OpMknod, fusedev.OpMkdir, fusedev.OpSymlink, fusedev.OpLink, fusedev.OpUnlink, fusedev.OpRmdir, fusedev.OpRename, fusedev.OpRename2,
		fusedev.OpSetattr, fusedev.OpSetxattr, fusedev.OpRemovexattr, fusedev.OpFallocate, fusedev.OpCopyFileRange, fusedev.OpTmpfile:
		return true
	case fusedev.OpWrite:
		input, _ := fusedev.ParseInput[fuse.WriteIn](request.Request)
		return input.WriteFlags&fuse.WRITE_CACHE == 0
	case fusedev.OpSetlk, fusedev.OpSetlkw:
		input, _ := fusedev.ParseInput[fuse.LkIn](request.Request)
		return input.Lk.Typ != syscall.F_UNLCK
	}
	return false
}
