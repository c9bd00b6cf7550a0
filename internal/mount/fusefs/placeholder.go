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
	// A thread that was blocked at blockedPollCount polls in a row is taken to wait for a lock. That only chooses a placeholder.
	blockedPollInterval = 250 * time.Microsecond
	blockedPollCount    = 8
)

var errPlaceholder = fmt.Errorf("another mount has just renamed the file: %w", syscall.ESTALE)

// replyPlaceholder answers lookup, which has found child.
func (fs *fileSystem) replyPlaceholder(lookupRequest request, lookup kernelcache.Lookup, child *volume.Attributes) {
	lookup.Finish(0)
	attributes := convertAttributes(child)
	nodeID := fs.internalNames.addPlaceholder(fragment.IsDirectory(child.ID), func(request request) error {
		// The kernel makes no inode from the reply to a revalidation, which is the only LOOKUP without the lock.
		lookup.RecordLocked()
		if request.Opcode == fusedev.OpGetattr && isRenameCall(request.readSystemCall()) { // It checks a directory that changes its parent.
			fusedev.NewOutput[fuse.AttrOut](request.Request).Attr = attributes
			return nil
		}
		fs.retries.recordRetry(request.Pid, "")
		return errPlaceholder
	})
	*fusedev.NewOutput[fuse.EntryOut](lookupRequest.Request) = fuse.EntryOut{NodeId: nodeID, Attr: attributes}
}

// probeDirectoryLock looks a new name up in the directory nodeID, which takes its shared lock. It returns when that
// has ended or waits for the lock. serveLockProbe records the result.
func (fs *fileSystem) probeDirectoryLock(nodeID uint64) {
	path, isKnown := fs.cache.GetKernelPath(nodeID)
	if !isKnown {
		return
	}
	fs.runUnlessBlocked(func(mountPoint string) error {
		descriptor, err := openBelow(mountPoint, filepath.Join(path, lockProbePrefix+rand.Text()))
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	})
}

// runUnlessBlocked starts useOwnMount, and waits for at most refreshTimeout. It returns early, with true, if
// makeCalls waits for a lock of the kernel, which the requester may hold.
func (fs *fileSystem) runUnlessBlocked(makeCalls func(mountPoint string) error) (isBlocked bool) {
	var thread atomic.Uint32
	done := make(chan error, 1)
	go func() {
		done <- fs.useOwnMount(func(mountPoint string) error {
			thread.Store(uint32(unix.Gettid()))
			return makeCalls(mountPoint)
		})
	}()
	for blockedCount, deadline := 0, time.Now().Add(refreshTimeout); time.Now().Before(deadline); {
		select {
		case err := <-done:
			if err != nil && !errors.Is(err, syscall.ENOENT) { // The name of a probe is missing.
				fs.logger.Debug("cannot look a name up in the own mount", "error", err)
			}
			return false
		case <-time.After(blockedPollInterval):
		}
		if !procfs.IsOwnThreadBlocked(int(thread.Load())) {
			blockedCount = 0
		} else if blockedCount++; blockedCount == blockedPollCount {
			return true
		}
	}
	return false
}

// serveLockProbe reports whether request is the LOOKUP of a probe, whose name is missing.
func (fs *fileSystem) serveLockProbe(request request, name string) bool {
	isProbe := strings.HasPrefix(name, lockProbePrefix) && fs.refresher.isOwnRequest(request)
	if isProbe {
		fs.cache.RecordLock(request.NodeId)
	}
	return isProbe
}
