package fusefs

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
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

// These are calls of x86-64. On arm64 they have no path.
const mkdirCallNumber, rmdirCallNumber = 83, 84

// relocation is the move of the dentry of the directory nodeID.
type relocation struct {
	nodeID     uint64
	attributes volume.Attributes
}

// relocateDirectory precedes the reply to a LOOKUP that has found child. If the kernel has that directory under another parent,
// it moves the dentry. If that must wait for the requester, a directory in use moves after the reply. A change of the name then gets
// errPlaceholder, and a call that the kernel repeats gets ESTALE. After any other failure, the directory gets a second node ID.
func (fs *fileSystem) relocateDirectory(request request, child *volume.Attributes) error {
	nodeID := fs.cache.FindMovedNode(child.ID, request.NodeId)
	// A rename has the locks for certain.
	if nodeID == 0 || isRenameCall(request.readSystemCall()) && !fs.isInUse(nodeID) {
		return nil
	}
	parentPath, isKnown := fs.cache.GetKernelPath(request.NodeId)
	if !isKnown {
		return nil
	}
	name, parentNodeID := fs.addRelocation(nodeID, child), request.NodeId
	var isDeferred atomic.Bool
	done := make(chan struct{})
	isBlocked := fs.runUnlessBlocked(func(mountPoint string) error {
		defer close(done)
		return fs.runRelocation(mountPoint, parentPath, name, func() {
			if fs.cache.RecordRelocation(nodeID, parentNodeID); isDeferred.Load() {
				go fs.followCurrentName(nodeID) // No lookup may be about to replace the temporary name.
			}
		})
	})
	if isBlocked && fs.cache.FindMovedNode(child.ID, parentNodeID) != 0 && fs.isInUse(nodeID) {
		isDeferred.Store(true)
		switch call := request.readSystemCall(); {
		case isRenameCall(call), hasCallNumber(call, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, mkdirCallNumber, rmdirCallNumber):
			return errPlaceholder
		case isStatCall(call), hasCallNumber(call, unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_CHDIR):
			fs.delayRepetition(request, done)
			return syscall.ESTALE
		}
	}
	fs.refresher.relocations.Delete(name)
	return nil
}

// delayRepetition makes the kernel's only repetition of the call of request wait for done. It could otherwise take the
// parent's lock before those that wait for it. Its permission check of the parent sends a GETATTR without that lock.
func (fs *fileSystem) delayRepetition(request request, done <-chan struct{}) {
	thread := request.Pid
	fs.refresher.awaitedRelocations.Store(thread, done)
	time.AfterFunc(refreshTimeout, func() { fs.refresher.awaitedRelocations.CompareAndDelete(thread, done) })
	_ = fs.device.InvalidateAttributes(request.NodeId) // The kernel has that inode during request.
}

// waitForRelocation precedes the reply to a GETATTR. It waits for at most refreshTimeout.
func (fs *fileSystem) waitForRelocation(request request) {
	if done, isAwaited := fs.refresher.awaitedRelocations.LoadAndDelete(request.Pid); isAwaited {
		select {
		case <-done.(<-chan struct{}):
		case <-time.After(refreshTimeout):
		}
	}
}

// addRelocation returns a new temporary name of the directory nodeID.
func (fs *fileSystem) addRelocation(nodeID uint64, attributes *volume.Attributes) string {
	name := ".roamfs-" + rand.Text()
	fs.refresher.relocations.Store(name, relocation{nodeID, *attributes})
	return name
}

// runRelocation looks up name, a result of addRelocation, in parentPath until the kernel has moved the dentry, and then calls recordMove.
func (fs *fileSystem) runRelocation(mountPoint, parentPath, name string, recordMove func()) error {
	defer fs.refresher.relocations.Delete(name)
	for deadline := time.Now().Add(refreshTimeout); ; time.Sleep(relocationRetryInterval) {
		descriptor, err := openBelow(mountPoint, filepath.Join(parentPath, name))
		if err == nil {
			recordMove()
			return unix.Close(descriptor)
		}
		if _, isAwaited := fs.refresher.relocations.Load(name); !isAwaited || !errors.Is(err, syscall.ESTALE) || time.Now().After(deadline) {
			return err
		}
	}
}

func (fs *fileSystem) followCurrentName(nodeID uint64) {
	if attributes, err := fs.backend.GetPermissions(uninterruptible, fs.cache.GetFragmentID(nodeID)); err == nil {
		fs.followDirectory(nodeID, &attributes)
	}
}

// isInUse reports whether the directory nodeID is open, or is or contains the working directory of a visible process.
func (fs *fileSystem) isInUse(nodeID uint64) bool {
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
// that of attributes. That corrects ".." and getcwd(2) for the processes in it. If another node ID has that path,
// nodeID gets a temporary name beside it, which corrects only "..". It reports whether it has waited.
func (fs *fileSystem) followDirectory(nodeID uint64, attributes *volume.Attributes) bool {
	link := attributes.Link
	if link == nil || !fs.cache.IsMisplaced(nodeID, attributes) && !fs.cache.IsSuperseded(nodeID, link.Directory) {
		return false
	}
	directory := *attributes // The calls can outlast the caller.
	fs.runOwnCalls(fragment.Format(nodeID), func(mountPoint string) error {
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
		var status unix.Statx_t
		err = errors.Join(unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status), unix.Close(descriptor))
		if err != nil || status.Ino != directory.ID || !fs.cache.IsSuperseded(nodeID, link.Directory) {
			return err
		}
		parentPath, name := filepath.Join(names[:len(names)-1]...), fs.addRelocation(nodeID, &directory)
		return fs.runRelocation(mountPoint, parentPath, name, func() { fs.cache.RecordSuperseded(nodeID, link.Directory) })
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
