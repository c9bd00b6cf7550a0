package fusefs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// No notification moves a dentry, but a LOOKUP that is answered with a known directory does. Under a new parent, that fails
// with ESTALE unless the kernel gets the rename locks at once. So this process makes that lookup itself, under a temporary
// name, and repeats it. The application's lookup then only renames the dentry within one parent, which needs no lock.

const (
	// relocationRetryInterval separates the attempts to get the rename locks.
	relocationRetryInterval = time.Millisecond
	// relocationTimeout outlasts one rename, which has its result or its refusal by then.
	relocationTimeout = 5 * time.Second
	// After starvationDelay, renames wait for a relocation. That is also the longest wait of a request that may hold its locks.
	starvationDelay = 50 * time.Millisecond
)

// These are calls of x86-64. On arm64 they have no path.
const mkdirCallNumber, rmdirCallNumber = 83, 84

// relocation is the move of the dentry of the directory nodeID.
type relocation struct {
	nodeID uint64
	// parent is the fragment that it moves to.
	parent     uint64
	attributes volume.Attributes
	startedAt  time.Time
	// isDeferred states that the LOOKUP which has found the new parent has ended.
	isDeferred atomic.Bool
	// done is closed after the last attempt.
	done chan struct{}
}

// relocateDirectory precedes the reply to a LOOKUP that has found child. If the kernel has that directory under another parent,
// it moves the dentry. If the kernel's locks prevent that, the dentry moves after the reply. A change of the name then gets
// errPlaceholder, and any other call gets ESTALE, after which the kernel repeats it. The directory gets a second node ID if this
// process cannot use its mount, and instead of a failed call if no process is known to be in it.
func (fs *fileSystem) relocateDirectory(request request, child *volume.Attributes) error {
	nodeID := fs.cache.FindMovedNode(child.ID, request.NodeId)
	if nodeID == 0 {
		return nil
	}
	parentNodeID := request.NodeId
	name, moved := fs.addRelocation(nodeID, request.id, child)
	call := fs.startOwnCall(func(mountPoint string) error {
		return fs.runRelocation(name, moved, func() error {
			err := error(syscall.ENOENT)
			if parentPath, isKnown := fs.cache.GetKernelPath(parentNodeID); isKnown {
				err = lookUpBelow(mountPoint, filepath.Join(parentPath, name))
			}
			if err != nil && !errors.Is(err, syscall.ESTALE) { // Another mount may have renamed an ancestor.
				var parentPath string
				if parentPath, err = fs.readCurrentPath(moved.parent); err == nil {
					err = lookUpBelow(mountPoint, filepath.Join(parentPath, name))
				}
			}
			if err == nil {
				fs.cache.RecordRelocation(nodeID, parentNodeID)
			}
			return err
		})
	})
	isInUse := sync.OnceValue(func() bool { return fs.refresher.isOwnRequest(request) || fs.isInUse(nodeID) })
	err := call.waitUnlessBlocked(refreshTimeout)
	// Once an unused dentry is dropped, the lookup needs no lock.
	if errors.Is(err, errOwnCallTimeout) && (isInUse() || fs.cache.DropDirectoryDentry(nodeID)) {
		err = call.waitUnlessBlocked(relocationTimeout - refreshTimeout)
	}
	if !errors.Is(err, syscall.ESTALE) || fs.cache.FindMovedNode(child.ID, parentNodeID) == 0 ||
		(fs.mayBeRepetition(request, nodeID) || !errors.Is(err, errOwnCallBlocked)) && !isInUse() {
		fs.refresher.relocations.Delete(name)
		return nil
	}
	moved.isDeferred.Store(true)
	go func() {
		<-call.done
		fs.followCurrentName(nodeID) // No lookup may be about to replace the temporary name.
	}()
	if systemCall := request.readSystemCall(); isRenameCall(systemCall) || isLinkOrNodeCall(systemCall) ||
		hasCallNumber(systemCall, unix.SYS_MKDIRAT, unix.SYS_UNLINKAT, mkdirCallNumber, rmdirCallNumber) {
		return errPlaceholder
	}
	fs.delayRepetition(request, call.done)
	return syscall.ESTALE
}

// isLinkOrNodeCall takes the result of readSystemCall. Like mkdir(2), these calls do not repeat the lookup of their new name after ESTALE.
func isLinkOrNodeCall(call string) bool {
	const linkCallNumber, symlinkCallNumber, mknodCallNumber = 86, 88, 133
	return hasCallNumber(call, unix.SYS_LINKAT, unix.SYS_SYMLINKAT, unix.SYS_MKNODAT, unix.SYS_BIND) ||
		runtime.GOARCH == "amd64" && hasCallNumber(call, linkCallNumber, symlinkCallNumber, mknodCallNumber)
}

// mayBeRepetition reports whether the call of request, a LOOKUP that has found the directory nodeID, may have got ESTALE before.
func (fs *fileSystem) mayBeRepetition(request request, nodeID uint64) bool {
	if request.Pid != 0 {
		return fs.retries.mayBeRepetition(request.Pid)
	}
	for _, value := range fs.refresher.relocations.Range {
		if moved := value.(*relocation); moved.nodeID == nodeID && moved.isDeferred.Load() {
			return true
		}
	}
	return false
}

// yieldToRelocation follows a rename between directories. The kernel only tries the rename mutex for a relocation, so a series
// of renames would never let that succeed. The thread's next call therefore waits for it.
func (fs *fileSystem) yieldToRelocation(request request) {
	for _, value := range fs.refresher.relocations.Range {
		if moved := value.(*relocation); time.Since(moved.startedAt) > starvationDelay {
			fs.delayRepetition(request, moved.done)
			return
		}
	}
}

// repetitionKey has a thread or, for thread 0, which stands for many, the directory of the request.
type repetitionKey struct {
	thread uint32
	nodeID uint64
}

func getRepetitionKey(thread uint32, nodeID uint64) repetitionKey {
	if thread != 0 {
		return repetitionKey{thread: thread}
	}
	return repetitionKey{nodeID: nodeID}
}

// awaitedRelocation is what the next call of a thread waits for, after a request in the directory nodeID.
type awaitedRelocation struct {
	nodeID uint64
	done   <-chan struct{}
}

// delayRepetition makes the kernel's only repetition of the call of request wait for done. It could otherwise take the parent's lock
// before those that wait for it. It sends a LOOKUP of the parent, or a GETATTR for its permission check, without that lock.
func (fs *fileSystem) delayRepetition(request request, done <-chan struct{}) {
	key, awaited := getRepetitionKey(request.Pid, request.NodeId), awaitedRelocation{request.NodeId, done}
	fs.refresher.awaitedRelocations.Store(key, awaited)
	time.AfterFunc(refreshTimeout, func() { fs.refresher.awaitedRelocations.CompareAndDelete(key, awaited) })
	_ = fs.device.InvalidateAttributes(request.NodeId) // The kernel has that inode during request.
}

// waitForRelocation precedes the reply to a GETATTR of nodeID, and that to a LOOKUP of a name that the kernel has for nodeID.
func (fs *fileSystem) waitForRelocation(request request, nodeID uint64) {
	key, timeout := getRepetitionKey(request.Pid, nodeID), refreshTimeout
	value, isAwaited := fs.refresher.awaitedRelocations.Load(key)
	if !isAwaited || request.Opcode == fusedev.OpLookup && value.(awaitedRelocation).nodeID != nodeID {
		return
	}
	if request.Pid != 0 {
		fs.refresher.awaitedRelocations.Delete(key)
	} else if request.Opcode == fusedev.OpGetattr { // It can be that of another thread, which holds the lock.
		timeout = starvationDelay
	}
	select {
	case <-value.(awaitedRelocation).done:
	case <-time.After(timeout):
	}
}

// addRelocation returns a new temporary name of the directory nodeID.
func (fs *fileSystem) addRelocation(nodeID, parent uint64, attributes *volume.Attributes) (name string, moved *relocation) {
	name, moved = ".roamfs-"+rand.Text(), &relocation{nodeID: nodeID, parent: parent, attributes: *attributes, startedAt: time.Now(), done: make(chan struct{})}
	fs.refresher.relocations.Store(name, moved)
	return name, moved
}

// runRelocation takes the results of addRelocation. It repeats lookUp, which looks name up, until the kernel has moved the dentry.
func (fs *fileSystem) runRelocation(name string, moved *relocation, lookUp func() error) error {
	defer close(moved.done)
	defer fs.refresher.relocations.Delete(name)
	for deadline := time.Now().Add(relocationTimeout); ; time.Sleep(relocationRetryInterval) {
		err := lookUp()
		if _, isAwaited := fs.refresher.relocations.Load(name); !isAwaited || !errors.Is(err, syscall.ESTALE) || time.Now().After(deadline) {
			return err
		}
	}
}

func lookUpBelow(mountPoint, path string) error {
	descriptor, err := openBelow(mountPoint, path)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// readCurrentPath returns the path from the mount's root that the fragment directory has at its ancestors' owners.
func (fs *fileSystem) readCurrentPath(directory uint64) (string, error) {
	var names []string
	for directory != fs.cache.GetRoot() {
		attributes, err := fs.backend.GetPermissions(uninterruptible, directory)
		if errors.Is(err, syscall.EHOSTUNREACH) {
			return "", err
		} else if err != nil || attributes.Link == nil || len(names) > unix.PathMax/2 {
			return "", syscall.ENOENT
		}
		directory, names = attributes.Link.Directory, append(names, string(attributes.Link.Name))
	}
	slices.Reverse(names)
	return filepath.Join(names...), nil
}

func (fs *fileSystem) followCurrentName(nodeID uint64) {
	if fs.cache.GetFragmentID(nodeID) == 0 {
		return
	}
	if attributes, err := fs.backend.GetPermissions(uninterruptible, fs.cache.GetFragmentID(nodeID)); err == nil && fs.needsFollowing(nodeID, &attributes) {
		_ = fs.followDirectory(nodeID, attributes, refreshTimeout) // The next GETATTR repeats it.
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
	if !isTemporary || value.(*relocation).parent != request.id { // An outdated path can lead to another directory.
		return false
	}
	moved := value.(*relocation)
	if moved.isDeferred.Load() && moved.attributes.Link != nil { // The call that held the lock may have moved or removed the directory.
		if current, err := fs.backend.GetPermissions(uninterruptible, moved.attributes.ID); err != nil || current.Link.GetDirectory() != request.id {
			return false
		}
	}
	if !fs.cache.AddIgnoredReference(moved.nodeID, request.NodeId) {
		return false
	}
	*fusedev.NewOutput[fuse.EntryOut](request.Request) = fuse.EntryOut{NodeId: moved.nodeID, Attr: convertAttributes(&moved.attributes)}
	return true
}

// needsFollowing reports whether the kernel has the directory nodeID under another name than that of attributes.
// The root of the mount has no name in the kernel, even if it is a subdirectory.
func (fs *fileSystem) needsFollowing(nodeID uint64, attributes *volume.Attributes) bool {
	isNamed := attributes.Link != nil && nodeID != fs.device.GetRootNodeID()
	return isNamed && (fs.cache.IsMisplaced(nodeID, attributes) || fs.cache.HasOtherParent(nodeID, attributes.Link.Directory))
}

// fetchFollowed is followDirectory and then fetch, for a GETATTR that may precede a step to "..". It gives an error
// rather than leave that the old parent.
func (fs *fileSystem) fetchFollowed(request request, attributes volume.Attributes, fetch func() (volume.Attributes, error)) (volume.Attributes, error) {
	nodeID, call, timeout := request.NodeId, request.readSystemCall(), relocationTimeout
	isInUse := sync.OnceValue(func() bool { return fs.isInUse(nodeID) })
	// A rename may hold the locks that the move needs.
	if !fs.cache.HasOtherParent(nodeID, attributes.Link.Directory) || isRenameCall(call) || mayBeRenameCall(call) && !isInUse() {
		timeout = refreshTimeout
	}
	for deadline, isFirst := time.Now().Add(timeout), true; ; isFirst = false {
		followErr := fs.followDirectory(nodeID, attributes, time.Until(deadline))
		current, err := fetch()
		if err != nil || current.Link == nil || !fs.cache.HasOtherParent(nodeID, current.Link.Directory) {
			return current, err
		}
		isMovedAgain := current.Link.Directory != attributes.Link.Directory
		switch {
		case errors.Is(followErr, syscall.EHOSTUNREACH):
			return current, followErr
		case (isFirst || isMovedAgain) && time.Now().Before(deadline): // An ancestor can have been renamed during the walk.
			attributes = current
		case isRenameCall(call) && !isInUse(): // It has found the directory by name, and may have no repetition left.
			current.Expiry = 0
			return current, nil
		default:
			return current, syscall.ESTALE
		}
	}
}

// followDirectory looks up the current path of directory, which the kernel knows as nodeID. That corrects ".." and getcwd(2)
// for the processes in it. If another node ID has that path, nodeID gets a temporary name beside it, which corrects only "..".
func (fs *fileSystem) followDirectory(nodeID uint64, directory volume.Attributes, timeout time.Duration) error {
	link := directory.Link
	return fs.runOwnCalls(fmt.Sprint(nodeID, " in ", link.Directory), timeout, func(mountPoint string) error {
		defer fs.cache.RecordFollowed(nodeID, link)
		parentPath, err := fs.readCurrentPath(link.Directory)
		if err != nil {
			return err
		}
		descriptor, err := openBelow(mountPoint, filepath.Join(parentPath, string(link.Name)))
		if err != nil {
			return err
		}
		var status unix.Statx_t
		err = errors.Join(unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status), unix.Close(descriptor))
		if status.Ino != directory.ID {
			return errors.Join(err, syscall.ENOENT)
		}
		if err != nil || !fs.cache.IsSuperseded(nodeID, link.Directory) {
			return err
		}
		name, moved := fs.addRelocation(nodeID, link.Directory, &directory)
		if err = fs.runRelocation(name, moved, func() error { return lookUpBelow(mountPoint, filepath.Join(parentPath, name)) }); err == nil {
			fs.cache.RecordSuperseded(nodeID, link.Directory)
		}
		return err
	})
}

// listWorkingDirectories returns those of the visible processes that are in this mount. It sends no request to any file system.
func (fs *fileSystem) listWorkingDirectories() (directories []uint64) {
	for _, inode := range fs.iterateWorkingDirectories {
		directories = append(directories, inode)
	}
	return directories
}
