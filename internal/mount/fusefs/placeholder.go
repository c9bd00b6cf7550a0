package fusefs

import (
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// A placeholder is an inode for one LOOKUP that cannot get the real one. A rename or a removal goes on with it, because
// its request has only names. Any other use gives ESTALE, after which the kernel repeats the call once.

const (
	// lockProbePrefix starts the names whose LOOKUP shows that the kernel has given this process a directory's lock.
	lockProbePrefix = ".roamfs-lock-"
	// A thread that was blocked at blockedPollCount polls in a row is taken to wait for a lock.
	blockedPollInterval = 250 * time.Microsecond
	blockedPollCount    = 8
)

var errPlaceholder = fmt.Errorf("another mount has just renamed the file: %w", syscall.ESTALE)

// replyPlaceholder answers lookup, which has found child.
func (fs *fileSystem) replyPlaceholder(lookupRequest request, lookup kernelcache.Lookup, child *volume.Attributes) {
	attributes, nodeID := convertAttributes(child), lookup.FindPlaceholder(child.ID)
	lookup.Finish(0)
	// With two inodes, the kernel would check the permissions of a rename onto the same name, which needs none.
	if nodeID == 0 || !isRenameCall(lookupRequest.readSystemCall()) {
		nodeID = fs.addPlaceholder(lookup, attributes)
	}
	lookup.RecordPlaceholder(child.ID, nodeID)
	*fusedev.NewOutput[fuse.EntryOut](lookupRequest.Request) = fuse.EntryOut{NodeId: nodeID, Attr: attributes}
}

func (fs *fileSystem) addPlaceholder(lookup kernelcache.Lookup, attributes fuse.Attr) (nodeID uint64) {
	return fs.internalNames.addPlaceholder(fragment.IsDirectory(attributes.Ino), func(request request) error {
		// The kernel makes no inode from the reply to a revalidation, which is the only LOOKUP without the lock.
		lookup.RecordLocked()
		if request.Opcode == fusedev.OpGetattr && isRenameCall(request.readSystemCall()) { // It checks a directory that changes its parent.
			fusedev.NewOutput[fuse.AttrOut](request.Request).Attr = attributes
			return nil
		}
		fs.retries.recordRetry(request.Pid, "")
		return errPlaceholder
	})
}

// probeDirectoryLock looks a new name up in the directory nodeID, which takes its shared lock. It returns when that
// has ended or waits for the lock. serveLockProbe records the result.
func (fs *fileSystem) probeDirectoryLock(nodeID uint64) {
	path, isKnown := fs.cache.GetKernelPath(nodeID)
	if !isKnown {
		return
	}
	_ = fs.startOwnCall(func(mountPoint string) error {
		descriptor, err := openBelow(mountPoint, filepath.Join(path, lockProbePrefix+rand.Text()))
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	}).waitUnlessBlocked(refreshTimeout)
}

// ownCall is a run of useOwnMount. err is valid once done is closed.
type ownCall struct {
	thread atomic.Pointer[procfs.OwnThread]
	done   chan struct{}
	err    error
}

var (
	errOwnCallBlocked = fmt.Errorf("a call of the mount itself waits for a lock of the kernel: %w", syscall.ESTALE)
	errOwnCallTimeout = fmt.Errorf("a call of the mount itself has timed out: %w", syscall.ESTALE)
)

func (fs *fileSystem) startOwnCall(makeCalls func(mountPoint string) error) *ownCall {
	call := &ownCall{done: make(chan struct{})}
	go func() {
		defer close(call.done)
		call.err = fs.useOwnMount(func(mountPoint string) error {
			if thread, err := procfs.GetOwnThread(); err == nil {
				call.thread.Store(&thread)
			}
			return makeCalls(mountPoint)
		})
		if call.err != nil && !errors.Is(call.err, syscall.ENOENT) { // The name of a probe is missing.
			fs.logger.Debug("a call on the own mount has failed", "error", call.err)
		}
	}()
	return call
}

func (call *ownCall) isDone() bool {
	select {
	case <-call.done:
		return true
	default:
		return false
	}
}

func (call *ownCall) isBlocked() bool {
	thread := call.thread.Load()
	return thread != nil && thread.IsBlocked()
}

// waitUnlessBlocked returns the result of call, errOwnCallTimeout, or errOwnCallBlocked if call waits for a lock that the requester may hold.
func (call *ownCall) waitUnlessBlocked(timeout time.Duration) error {
	for blockedCount, deadline := 0, time.Now().Add(timeout); time.Now().Before(deadline); {
		select {
		case <-call.done:
			return call.err
		case <-time.After(blockedPollInterval):
		}
		if !call.isBlocked() {
			blockedCount = 0
		} else if blockedCount++; blockedCount == blockedPollCount {
			return errOwnCallBlocked
		}
	}
	return errOwnCallTimeout
}

// serveLockProbe reports whether request is the LOOKUP of a probe, whose name is missing.
func (fs *fileSystem) serveLockProbe(request request, name string) bool {
	isProbe := strings.HasPrefix(name, lockProbePrefix) && fs.refresher.isOwnRequest(request)
	if isProbe {
		fs.cache.RecordLock(request.NodeId)
	}
	return isProbe
}
