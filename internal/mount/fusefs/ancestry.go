package fusefs

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// checkRenameAncestry precedes the reply to a LOOKUP. After that of a rename's target, the kernel gives EINVAL without a request if
// its dentries have the source above the target. A relative path has not revalidated those. If another mount has moved one of
// them, the result is ESTALE, and the kernel's repetition of the call waits until the dentry has moved.
func (fs *fileSystem) checkRenameAncestry(request request) error {
	if request.Pid == 0 || fs.cache.HasValidAncestors(request.NodeId) || fs.refresher.isOwnRequest(request) || !isRenameCall(request.readSystemCall()) {
		return nil
	}
	ancestors, sourceName := fs.cache.ListAncestors(request.NodeId), readFirstBaseName(procfs.Thread(request.Pid))
	for index, ancestor := range slices.Backward(ancestors) {
		if ancestor.Name != sourceName {
			continue
		}
		for _, below := range ancestors[:index] {
			if err := fs.checkParent(request, below); err != nil {
				return err
			}
		}
		break
	}
	return nil
}

func (fs *fileSystem) checkParent(request request, directory kernelcache.Ancestor) error {
	attributes, err := fs.backend.GetPermissions(uninterruptible, fs.cache.GetFragmentID(directory.NodeID))
	if err != nil || attributes.Link == nil || !fs.cache.HasOtherParent(directory.NodeID, attributes.Link.Directory) {
		return nil //nolint:nilerr // The source may only have the name of an ancestor, and the rename need not reach this one.
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = fs.followDirectory(directory.NodeID, attributes, relocationTimeout) // The repetition checks the result.
	}()
	fs.delayRepetition(request, done)
	return syscall.ESTALE
}

// readFirstBaseName returns the last name in the result of readFirstPath, or ".".
func readFirstBaseName(thread procfs.Thread) string { return filepath.Base(readFirstPath(thread)) }

// readFirstPath returns the first path of the rename, stat or open in which thread waits, or "".
func readFirstPath(thread procfs.Thread) string {
	call, err := thread.ReadSystemCall()
	address := call.Arguments[0]
	if slices.Contains([]int{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_OPENAT}, call.Number) {
		address = call.Arguments[1]
	}
	if path := readPath(thread, address); err == nil && path != "" {
		return path
	}
	return ""
}

// hasEqualRenamePaths reports whether the rename in which thread waits has the same arguments for its source and its target.
func hasEqualRenamePaths(thread procfs.Thread) bool {
	call, err := thread.ReadSystemCall()
	source, target, isSameDirectory := call.Arguments[0], call.Arguments[1], true
	if call.Number == unix.SYS_RENAMEAT || call.Number == unix.SYS_RENAMEAT2 {
		source, target, isSameDirectory = call.Arguments[1], call.Arguments[3], int32(call.Arguments[0]) == int32(call.Arguments[2])
	}
	path := readPath(thread, source)
	return err == nil && isSameDirectory && path != "" && path == readPath(thread, target)
}

// readPath returns the path at address in the memory of thread, or "".
func readPath(thread procfs.Thread, address uint64) string {
	for path, pageSize := []byte(nil), uint64(os.Getpagesize()); len(path) < unix.PathMax; {
		part := make([]byte, min(pageSize-address%pageSize, unix.PathMax)) // The next page may be unmapped.
		if thread.ReadMemory(address, part) != nil {
			break
		}
		address += uint64(len(part))
		part, _, isLast := bytes.Cut(part, []byte{0})
		if path = append(path, part...); isLast {
			return string(path)
		}
	}
	return ""
}
