package fusefs

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// No notification moves a dentry, but a LOOKUP that is answered with a known directory does. Under a new parent, that fails
// with ESTALE unless the kernel gets the rename locks at once. So this process makes that lookup itself, under a temporary
// name, and repeats it. The application's lookup then only renames the dentry within one parent, which needs no lock.

// relocationRetryInterval separates the attempts to get the rename locks.
const relocationRetryInterval = time.Millisecond

// relocation is the move of the dentry of the directory nodeID.
type relocation struct {
	nodeID     uint64
	attributes volume.Attributes
}

// relocateDirectory precedes the reply to a LOOKUP that has found child. If the kernel has that directory under another parent,
// it moves the dentry. After a failure, the directory gets a second node ID.
func (fs *fileSystem) relocateDirectory(request request, child *volume.Attributes) {
	nodeID := fs.cache.FindMovedNode(child.ID, request.NodeId)
	parentPath, isKnown := "", false
	if nodeID != 0 && fs.isWorthRelocating(request, nodeID) {
		parentPath, isKnown = fs.cache.GetKernelPath(request.NodeId)
	}
	if !isKnown {
		return
	}
	name, parentNodeID, moved := ".roamfs-"+rand.Text(), request.NodeId, relocation{nodeID, *child}
	fs.refresher.relocations.Store(name, moved)
	defer fs.refresher.relocations.Delete(name)
	fs.runOwnCalls(name, func(mountPoint string) error {
		for ; ; time.Sleep(relocationRetryInterval) {
			descriptor, err := openBelow(mountPoint, filepath.Join(parentPath, name))
			if err == nil {
				fs.cache.RecordRelocation(nodeID, parentNodeID)
				return unix.Close(descriptor)
			}
			if _, isAwaited := fs.refresher.relocations.Load(name); !isAwaited || !errors.Is(err, syscall.ESTALE) {
				return err
			}
		}
	})
}

// isWorthRelocating reports whether the directory nodeID is in use, or the request is that of a call which holds no lock
// of the new parent. Under that lock, as in a rename of the new name, the attempt would only wait for refreshTimeout.
func (fs *fileSystem) isWorthRelocating(request request, nodeID uint64) bool {
	if hasCallNumber(request.readSystemCall(), unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_STATX, unix.SYS_NEWFSTATAT, unix.SYS_CHDIR) || fs.refresher.isOwnRequest(request) {
		return true
	}
	isInUse := map[uint64]bool{}
	fs.directories.addNodeIDs(isInUse)
	fs.cache.AddAncestors(fs.listWorkingDirectories(), isInUse)
	return isInUse[nodeID]
}

// serveRelocation answers the LOOKUP of a temporary name, and reports whether name is one.
func (fs *fileSystem) serveRelocation(request request, name string) bool {
	if !fs.refresher.isOwnRequest(request) {
		return false
	}
	value, isTemporary := fs.refresher.relocations.Load(name)
	if moved, _ := value.(relocation); isTemporary && fs.cache.AddIgnoredReference(moved.nodeID, request.NodeId) {
		*fusedev.NewOutput[fuse.EntryOut](request.Request) = fuse.EntryOut{NodeId: moved.nodeID, Attr: convertAttributes(&moved.attributes)}
		return true
	}
	return false
}

// followDirectory looks up the current path of the directory nodeID, if the kernel has it under another name than
// that of attributes. That corrects ".." and getcwd(2) for the processes in it. It reports whether it has waited.
func (fs *fileSystem) followDirectory(nodeID uint64, attributes *volume.Attributes) bool {
	if !fs.cache.IsMisplaced(nodeID, attributes) {
		return false
	}
	link := attributes.Link
	fs.runOwnCalls(fragment.Format(attributes.ID), func(mountPoint string) error {
		defer fs.cache.RecordFollowed(nodeID, link)
		names := []string{string(link.Name)}
		for directory := link.Directory; directory != fragment.RootID; {
			parent, err := fs.backend.GetPermissions(uninterruptible, directory)
			if err != nil || parent.Link == nil || len(names) > unix.PathMax/2 {
				return errors.Join(err, syscall.ENOENT)
			}
			directory, names = parent.Link.Directory, append(names, string(parent.Link.Name))
		}
		slices.Reverse(names)
		descriptor, err := openBelow(mountPoint, filepath.Join(names...))
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	})
	return true
}

// listWorkingDirectories returns those of the visible processes that are in this mount. It sends no request to any file system.
func (fs *fileSystem) listWorkingDirectories() (directories []uint64) {
	major, minor := fs.device.GetNumber()
	processes, _ := os.ReadDir("/proc") // Without it, the kernel's next request still corrects a directory.
	for _, process := range processes {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, filepath.Join("/proc", process.Name(), "cwd"), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
		if err == nil && int(status.Dev_major) == major && int(status.Dev_minor) == minor {
			directories = append(directories, status.Ino)
		}
	}
	return directories
}
