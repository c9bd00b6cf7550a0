package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// The kernel refuses some calls by itself, from the mode and the owners in its inode. It ignores the attributes in a reply
// during an append and after any change since the request, and checks a chmod with no request at all. So this process calls stat
// until the kernel has stored a reply. A file that is being written needs a chown that changes nothing, whose reply is always stored.

const (
	// refreshTimeout bounds the wait of a request for a call of this process, which may need a lock that the requester holds.
	refreshTimeout = time.Second
	// maxDirectoryStatCount limits the replies for a directory that the kernel may ignore before a chown replaces them.
	maxDirectoryStatCount = 8
	// The owners of an open inode that has no lease are polled at intervals from minPollInterval to maxPollInterval.
	minPollInterval = time.Second
	maxPollInterval = time.Minute
)

// permissionRefresher has the state of the calls with which this process corrects the kernel's inodes and dentries.
type permissionRefresher struct {
	// calls maps a key to the *ownCall in progress. callMutex guards it.
	calls     map[string]*ownCall
	callMutex sync.Mutex
	// threads has the IDs of those that make the calls.
	threads sync.Map
	// relocations maps each temporary name to its *relocation.
	relocations sync.Map
	// awaitedRelocations maps a repetitionKey to its awaitedRelocation.
	awaitedRelocations sync.Map
}

// registerThread makes isOwnRequest recognise the calling thread, to which the goroutine must be locked.
func (refresher *permissionRefresher) registerThread() (unregister func()) {
	return addOwnThread(&refresher.threads)
}

func addOwnThread(threads *sync.Map) (removeThread func()) {
	thread := uint32(unix.Gettid())
	threads.Store(thread, nil)
	return func() { threads.Delete(thread) }
}

func (refresher *permissionRefresher) isOwnRequest(request request) bool {
	_, isOwn := refresher.threads.Load(request.Pid)
	return isOwn
}

// fetchRelocated is fetch for a GETATTR that may be a permission check, which also precedes each step to "..". It first
// makes the kernel move a directory that has a new name.
func (fs *fileSystem) fetchRelocated(request request, fetch func() (volume.Attributes, error)) (volume.Attributes, error) {
	fs.waitForRelocation(request, request.NodeId)
	attributes, err := fetch()
	if err != nil || fs.refresher.isOwnRequest(request) || !fs.needsFollowing(request.NodeId, &attributes) {
		return attributes, err
	}
	return fs.fetchFollowed(request, attributes, fetch)
}

// newRefresh returns the kernelcache.Requester.Refresh of another process's GETATTR.
func (fs *fileSystem) newRefresh(request request) func(*volume.Attributes, time.Duration) bool {
	isRefreshed := false
	return func(attributes *volume.Attributes, changeDelay time.Duration) bool {
		if isRefreshed || !fs.cache.NeedsRefresh(request.NodeId, attributes, changeDelay) || request.isStat() {
			return false
		}
		isRefreshed = true
		fs.refreshPermissions(request.NodeId, *attributes)
		return true
	}
}

// useOwnMount is Device.UseOwnRoot for calls whose requests isOwnRequest recognises.
func (fs *fileSystem) useOwnMount(makeCalls func(mountPoint string) error) error {
	return fs.device.UseOwnRoot(func(mountPoint string) error {
		defer fs.refresher.registerThread()()
		return makeCalls(mountPoint)
	})
}

// joinOwnCall starts makeCalls, unless a call with the same key is in progress.
func (fs *fileSystem) joinOwnCall(key string, makeCalls func(mountPoint string) error) *ownCall {
	refresher := &fs.refresher
	refresher.callMutex.Lock()
	defer refresher.callMutex.Unlock()
	if refresher.calls == nil {
		refresher.calls = map[string]*ownCall{}
	}
	if call := refresher.calls[key]; call != nil && !call.isDone() {
		return call
	}
	call := fs.startOwnCall(makeCalls)
	refresher.calls[key] = call
	go func() {
		<-call.done
		refresher.callMutex.Lock()
		defer refresher.callMutex.Unlock()
		if refresher.calls[key] == call {
			delete(refresher.calls, key)
		}
	}()
	return call
}

// waitForOwnCall returns the result of call, or errOwnCallTimeout after timeout.
func (fs *fileSystem) waitForOwnCall(call *ownCall, timeout time.Duration) error {
	select {
	case <-call.done:
		return call.err
	case <-time.After(timeout):
		if call.isBlocked() {
			fs.cache.RecordWaitTimeout()
		}
		return errOwnCallTimeout
	}
}

// runOwnCalls is joinOwnCall and then waitForOwnCall.
func (fs *fileSystem) runOwnCalls(key string, timeout time.Duration, makeCalls func(mountPoint string) error) error {
	return fs.waitForOwnCall(fs.joinOwnCall(key, makeCalls), timeout)
}

// refreshPermissions makes the kernel's inode nodeID have the permissions of attributes, or later ones.
func (fs *fileSystem) refreshPermissions(nodeID uint64, attributes volume.Attributes) {
	call := fs.joinOwnCall(fmt.Sprint(nodeID, attributes.Mode, attributes.UID, attributes.GID), func(mountPoint string) error {
		err := fs.storePermissions(mountPoint, nodeID, &attributes)
		fs.cache.FinishRefresh(nodeID, &attributes, err == nil)
		return err
	})
	deadline := time.Now().Add(refreshTimeout)
	for fragment.IsDirectory(attributes.ID) && errors.Is(call.waitUnlessBlocked(time.Until(deadline)), errOwnCallBlocked) {
		if !fs.cache.HasLocker(nodeID) {
			return // The requester may hold a lock that the path walk needs.
		}
	}
	_ = fs.waitForOwnCall(call, time.Until(deadline)) // After a failure, checkAccessCall prevents a grant by the old permissions.
}

func (fs *fileSystem) storePermissions(mountPoint string, nodeID uint64, attributes *volume.Attributes) error {
	descriptor, stored, err := fs.openKernelPath(mountPoint, nodeID)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(descriptor) }() // An O_PATH descriptor has nothing to flush.
	current := unix.Statx_t{Mode: uint16(attributes.Mode), Uid: attributes.UID, Gid: attributes.GID}
	for statCount := 0; stored.Mode != current.Mode || stored.Uid != current.Uid || stored.Gid != current.Gid; statCount++ {
		// A stat needs no lock, which the requester or the lookups in a directory can hold.
		if statCount == maxDirectoryStatCount || statCount > 0 && !fragment.IsDirectory(attributes.ID) {
			return os.NewSyscallError("fchownat", unix.Fchownat(descriptor, "", -1, -1, unix.AT_EMPTY_PATH))
		}
		if err := errors.Join(statDescriptor(descriptor, unix.AT_STATX_FORCE_SYNC, &current), statDescriptor(descriptor, unix.AT_STATX_DONT_SYNC, &stored)); err != nil {
			return err
		}
	}
	return nil
}

func statDescriptor(descriptor, syncFlag int, status *unix.Statx_t) error {
	return os.NewSyscallError("statx", unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|syncFlag, unix.STATX_BASIC_STATS, status))
}

// openKernelPath returns an O_PATH descriptor of nodeID, and the attributes that the kernel has for it. It must run in useOwnMount.
func (fs *fileSystem) openKernelPath(mountPoint string, nodeID uint64) (descriptor int, status unix.Statx_t, err error) {
	path, isKnown := fs.cache.GetKernelPath(nodeID)
	if !isKnown {
		return 0, status, syscall.ENOENT
	}
	if descriptor, err = openBelow(mountPoint, path); err != nil {
		return 0, status, err
	}
	err = statDescriptor(descriptor, unix.AT_STATX_DONT_SYNC, &status)
	// The path may be outdated, and the mount point may show another file system by now.
	major, minor := fs.device.GetNumber()
	if isSame := status.Ino == fs.cache.GetFragmentID(nodeID) && int(status.Dev_major) == major && int(status.Dev_minor) == minor; err != nil || !isSame {
		return 0, status, errors.Join(err, syscall.ESTALE, unix.Close(descriptor))
	}
	return descriptor, status, nil
}

// openBelow opens path, a result of GetKernelPath, with O_PATH. It follows no symbolic link.
func openBelow(mountPoint, path string) (int, error) {
	root, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, os.NewSyscallError("open", err)
	}
	defer func() { _ = unix.Close(root) }() // An O_PATH descriptor has nothing to flush.
	descriptor, err := unix.Openat2(root, filepath.Clean(path), &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS,
	})
	return descriptor, os.NewSyscallError("openat2", err)
}

// ownerPoll is the schedule of one open inode that has no lease.
type ownerPoll struct {
	interval time.Duration
	dueAt    clock.Instant
}

// watchOwners corrects the inodes in use that another mount has given to another user or group, or has moved, until ctx ends.
// It takes no lease, which would make a writer commit, or fence one that is paused.
func (fs *fileSystem) watchOwners(ctx context.Context) {
	var workingDirectories []uint64
	// settled has the files that needed no correction at their mark. It is emptied after maxPollInterval, which removes closed ones.
	settled, emptiedAt := map[uint64]kernelcache.CoverMark{}, clock.Now()
	for polls := map[uint64]ownerPoll{}; clock.SleepFor(ctx, clock.GetTickDelay(minPollInterval)) == nil; {
		remaining, isOpen := map[uint64]ownerPoll{}, map[uint64]bool{}
		fs.files.addNodeIDs(isOpen)
		fs.directories.addNodeIDs(isOpen)
		if fs.cache.TakeDirectoryRecall() {
			workingDirectories = fs.listWorkingDirectories()
		}
		fs.cache.AddAncestors(workingDirectories, isOpen)
		if clock.Now().Sub(emptiedAt) > maxPollInterval {
			settled, emptiedAt = map[uint64]kernelcache.CoverMark{}, clock.Now()
		}
		for nodeID := range isOpen {
			id := fs.cache.GetFragmentID(nodeID)
			if id == 0 || fragment.IsSealed(id) && !fragment.IsSealedRoot(id) || fs.cache.IsUnchangedSince(nodeID, settled[nodeID]) {
				continue
			}
			mark := fs.cache.MarkCover(nodeID)
			current, isKnown := fs.backend.GetCachedAttributes(id)
			if fragment.IsSealed(id) || !isKnown && fs.backend.GetLeaseExpiry(id) == 0 { // The cached attributes of a sealed tree lack its name.
				poll := polls[nodeID]
				if clock.Now() >= poll.dueAt {
					if poll.interval != 0 { // Most descriptors are closed or leased again by the second round.
						current, isKnown = fs.inspectAttributes(ctx, id)
					}
					poll.interval = min(max(2*poll.interval, minPollInterval), maxPollInterval)
					poll.dueAt = clock.Now().Add(poll.interval - minPollInterval/2)
				}
				remaining[nodeID] = poll
			}
			if isKnown && !current.IsSealed && fs.cache.HasOtherOwners(nodeID, &current) {
				fs.refreshPermissions(nodeID, current)
			} else if isKnown && current.Expiry != 0 && mark != 0 {
				settled[nodeID] = mark
			}
			if isKnown && fs.needsFollowing(nodeID, &current) {
				_ = fs.followDirectory(nodeID, current, refreshTimeout) // The next round repeats it.
			}
		}
		polls = remaining
	}
}

func (fs *fileSystem) inspectAttributes(ctx context.Context, id uint64) (volume.Attributes, bool) {
	attributes, err := fs.backend.InspectAttributes(ctx, id)
	return attributes, err == nil
}
